# A full disk had a validator advise deleting its record of votes

An independent tester, a model, saw it in storms with failing disks, and then with one failed write at a start. The node said to delete
a sound `last-signed` or `last-passed`, which guard against a double vote, and in its next line to delete nothing.

The advice was added to every error in opening those files, and a failed read counted as damage. Now only a file that is short or has no
whole mark is damaged, and only that gets the advice. Nothing changes but the messages.
See `TestOnlyADamagedRecordOfVotesIsToBeDeleted`.
