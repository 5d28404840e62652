# One wrong bit in the list of runs made a refused start delete the history

An independent tester, a model, raised the first number in `runs` by one bit. The start deleted the only history file as forgotten, and
then refused the data.

`Open` changed files as it went. It now [checks, and then changes](../opening-a-store.md). It takes only a list that it could have written, whose files all
exist. A number that is too low cannot be told from a gap, so a run that has intact blocks past its listed end takes them in again.

Pebble did the same, which the new test found: it takes a damaged end of its manifest for a torn one, and deletes the tables that were named there.
It is now opened for reading first. Its errors for files that do not fit together are reported as corruption, as a copy of a running node's data showed that they were not.

A start opens Pebble twice. `TestOneWrongBitIsHarmlessOrRefusedWithNothingChanged` flips every bit of `format` and `runs`, and some of the manifest.
