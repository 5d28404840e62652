# `status` counted a leg twice until its receipt came

A developer, a model, found this by reading. With the relay down, one deal of two legs showed as four unsettled calls. A long call whose handler had yet to succeed showed as none.

The sum was the calls that their pairs had not passed over, and the pending ones. A leg is both from its start.

Nodes now say how many open long calls their pairs have not passed over, and `status` and the console count each once.

`TestEachLegAndLongCallCountsOnceAsUnsettled` failed without the fix.
