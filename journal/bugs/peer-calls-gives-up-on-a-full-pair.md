# `peer calls` gave up on a full pair

An independent tester, a model, listed 250,000 open calls while one validator hung. The command had 5 s in all, and spent 4 on that node.

It and `evidence` now have ten minutes, and `--wait`. A ledger that hangs takes that long to report. See `TestListingAPeersCallsMayTakeLong`.
