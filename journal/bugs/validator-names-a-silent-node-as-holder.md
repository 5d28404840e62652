# A faulty validator could pass for a spare

An independent tester, a model, listed a spare that never ran, and had one validator hide its key and pass on a proof that the spare held it. `node remove` then removed that validator
with its seat, and `--replace` would have passed no seat. It came with [kept proofs](spare-cannot-be-removed-while-a-validator-is-down.md).

A proof of possession is signed by the validator key alone, so whoever has that key can name any holder. It shows something only when the holder gives it, over its own link. The admin took it from any node.

A sound node passes on only what the holder gave it. So the admin now wants one proof from over a third of the validators, or the key's file on its own machine. A holder with fewer
witnesses still counts as a possible one, which can only cause a refusal. Having the holder sign too would have changed what nodes of two releases exchange.

To find a key's second holder, `Possesses` had also come to check every proof that it was sent. One node's 63,000 false proofs then held up a gateway's start by 2 to 4 s. It checks one again, and the admin four for each key and answer.

**Cost:** a spare cannot be removed beside a silent validator until over a third of the validators have heard that one's proof.

`TestAValidatorThatHidesItsKeyDoesNotPassForASpareThatIsDown` was seen to fail when one answer is believed, and the tester's script now passes. `TestAKeyIsAwayOnlyOnTheWordOfOverAThirdOfTheValidators`
has the cases, and `TestOnlyTheFirstProofOfAKeyIsChecked` the bound. Those two were written with the fix.
