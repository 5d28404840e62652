# Three nodes of ten could vouch for a false span, and two of five for a false state

A model found the first by reading. A node took an archived span's digests from three of ten nodes if its network file knew of four validators, although all ten might
since have been seated. Its listings then came from a summary that three liars had made up. Writing down one rule for both showed the second: a copy wanted over a third of the nodes,
which is two of five or six, while the fault model lets a validator and a spare lie together.

`catchup.Node.Witnesses` is now the one rule, and the history asks it each time. It wants one more than the validators and spares that may lie. A node that is level with a
quorum takes the number of validators from its own state. Any other also wants over a third of the nodes.

That also ends a halt. With ten nodes and five spares off, two empty nodes each copied the state, and then waited for good for a fourth copy of the history.

I first meant just to want over a third everywhere. Six spares that are off would then have kept an empty validator from its pins for good. Wanting the most that any number of
validators could need, about half of the nodes, assumes no knowledge at all, but `TestASpareThatIsStartedEmptyIsNotWaitedFor` would need three spares started. So a node that is behind still goes by the sets that
its file and its state know of. It has since come to allow for [every smaller set](shrunk-set-leaves-a-spare-uncounted.md) too.

The cost falls on ledgers with spares. Four validators with one or two spares need three witnesses in place of two, and seven with spares need four or five. Two proven validators of four still
serve a node that is only behind, under rules 3, but not an empty one. For pins it [reads the archive](spares-that-are-off-keep-a-validator-from-its-pins.md). So with the spare off and a validator down, a second validator that has lost its disk waits for either.

`TestThreeOfTenNodesVouchForASpanOnlyIfTheRestAreKnownToBeSpares`, `TestAValidatorAndASpareSupplyNoFalseState`, `TestTwoEmptyNodesCopyTheHistoryBesideFiveSparesThatAreOff` and
`TestAnEmptyValidatorCopiesTheHistoryFromThreeOfTenNodes` show it. I saw each fail with the old count.
