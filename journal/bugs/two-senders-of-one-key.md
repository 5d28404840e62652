# A key that was sent elsewhere too broke a Sender's order

A model saw it while fixing [the resend of a used key](sender-resend-reorders-calls.md). A `Sender` sent debit, open and release while another process's open was waiting for its block. The look-up found
open unused, the other attempt saved it, and the release passed the declined debit. An independent tester, a model, then showed the same in one process and with no race: an app resent a key that the client had made,
as `ErrUnknown` advises, and that call met its follower's `after`.

An `after` was met by any call under its key. From rules 4 a follower can ask for a call that was saved in its turn, and the look-ups are deleted. [The design](../sender-order.md) has the form.

Before rules 4, a pair carries two supplied keys for each wait for finality, so upgrade the ledger before rebuilding such an app. Keys that the client makes keep their speed there, and are covered only if
they are resent through the same client.

`TestAKeyThatAnotherProcessIsSavingLetsNoLaterCallPassARefusedOneR7` and `TestAKeyThatTheClientMadeMayBeSentAgainBesideItsSenderR8` show it, under rules 3 and 4, and
`TestR7AStrictAfterIsMetOnlyByACallThatWasSavedInItsTurn` the ledger's part.
