# A member retired while its result's document was on its way

Models found it in plain use, with a document of 1 GiB. `member retire` closed the routes and said to stop the processes, and the executed call's document never came.

**Cause.** `View.Drained` and the command counted calls and legs, and no transfer that outlasts its call.

**Fix.** A peer is drained only once it neither wants a result's document of the member nor lends it one. The command asks its own ledger the same, which under rules 8 covers a caller on an earlier release. A settlement now ends the wants of its peer.

**Cost.** A document that can never come holds up a retirement until its caller erases it, or the admin gives `--without`.

**Test.** `TestR21AMemberIsNotDrainedWhileAResultsDocumentIsOnItsWay` and `TestR29NoDocumentIsOnItsWayFromAPeerThatIsGone`, and on processes `TestR21NeitherEndRetiresWhileAResultsDocumentIsOnItsWay`.
