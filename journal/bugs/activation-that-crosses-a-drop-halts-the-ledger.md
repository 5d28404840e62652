# An activation that crossed a drop halted its ledger

An independent tester, a model, found it with real processes. One admin activated a module while another's drop was in the block before. No block followed until three validators had been restarted.

The nodes had admitted the activation, and then let go of the module. Each proposer took it unchecked, each validator refused that block, and nothing took it out of the mempools.

A vote now passes over an activation that the state says the block will refuse, so the admin hears why. A proposer puts each change to the same check as its votes. It also drops a change that needs its siblings' consent once it has
proposed that in vain: an upgrade that half the nodes lacked used to spoil the other half's turns for good.

I read every other reason for which a validator refuses a block. Rotations and verifiers take the same path now. A block's time, size, genesis and manifest belong to no transaction that could stay behind.
On a Cosmos chain, a node's mempool has only what its own build accepts, so the turns of the nodes that refuse a change make blocks without it.

The cost is that a round which fails for another reason delays such a change until its command submits it again. A node that is still compiling votes against an activation, as a slow node would.

`TestM1AnActivationThatADropHasOvertakenStopsNoBlock` and `TestR17AProposerDropsAChangeThatItsSiblingsRefuse` fail without the fix.
