# `ferry cosmos root` believed the first adapter's full node

A model found it by reading. Peers trust what that command prints, so one lying full node could have had them trust its own keys. If it was down, the command failed.

The command now asks every adapter's full node, and wants the same root from as many as a reader wants adapters. It costs no speed, but it must be run where so many full nodes are in reach.

The command has since come to [prove the root](../cosmos-light-client.md), and counts full nodes only where it cannot. `TestOnlyARootThatFollowsIsPrinted` runs it. `TestOneFullNodeOfSeveralSuppliesNoRoot` tests the counting.

`cosmos accounts` and `cosmos join` still ask the first alone, for the prefix of addresses. The rest of an address comes from the adapter's key, so a lie gives only an address that the chain refuses.
