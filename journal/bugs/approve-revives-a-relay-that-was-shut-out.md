# Approving a dropped record gave a removed relay its access back

An independent tester, a model, removed a peer's relay, dropped the peer's record and approved it again. A ledger knows that a relay was removed only because the record that it holds lists it, and the drop forgot that.

From rules 4 the registry keeps a dropped record's relays, and the next approval brings only new ones. No command can tell a drop from a first approval that was cut short, so under rules 3 `member drop` refuses while a
relay is shut out, and an approval lists the relays that it registers.

See `TestARelayStaysShutOutThroughADropAndAnApproval` and `TestUnderRules3ARecordIsNotDroppedWhileItsRelayIsShutOut`.
