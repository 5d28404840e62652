# Rows that were cancelled during an outage were executed

An independent tester, a model, entered 100 payments while the gateway was down, and cancelled them all. When the gateway came back they were sent, and in one run of three executed.

The connector read a row's `cancel` once, and then left the row with the client, which kept it through the outage.

The cancel of a row with no index now leaves a note in the outbox. A line that is [stuck with that row](cancels-stop-a-pair.md) stops its sender, with the new `Sender.Stop`, and reads its rows again.

`TestARowThatIsCancelledDuringAnOutageIsNeverSent` shows it.
