# Validators that were replaced and removed never stood down

A tester, a model, paused three validators, reseated the ledger on the fourth, and removed the three with `admin node remove`. They woke, reached the other member, and confirmed calls that the ledger lacked.

**Cause.** A member answered only the nodes in a ledger's present record, so it refused the very nodes that the order was for, at a start too. It also deleted an order once its author had left the record. And a node that refused to keep an order counted as told.

**Fix.** Whether a node is shown an order no longer depends on any record.

- A member shows another ledger's orders to anyone. They have only a generation's name, the public keys of validators and of the admins who signed, and signatures. That answer denies no settlement, and clears no start.
- A start that is refused asks for the orders.
- The latest 32 dismissals of nodes that have left are kept. They come last in an answer.
- `restore --order` names a node that has refused the order, and a running node tries again.

A refusal still halts nobody, or any member could halt another. Remembering former nodes' keys was turned down, since a node would know none from before its upgrade.

**Settlements** are still shown only to listed nodes. They have calls' results, their signature cannot be checked without those, and a key may have been removed because it was stolen. A refusal is no denial, so the survivor's old calls wait, as when it is out of reach. The README's known issue on that now names this case, which was found by reading and not run.

**Tests.** `TestAMemberTellsUnseatedValidatorsThatItsRecordNoLongerLists`, `TestANodeThatIsNoLongerListedIsShownOrdersAndNothingElse`, `TestTheLatestOrdersOutlastTheirAuthorsAndCrowdOutNothing` and `TestAMemberThatListsASiblingsKeyDoesNotPublishItsNotes`.
