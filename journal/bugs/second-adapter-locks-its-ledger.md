# A second adapter that was gone locked its ledger for good

An independent tester, a model, stopped one of a Cosmos chain's two adapters. Its gateways and admin then waited for both, as they [now must](attached-ledger-believes-one-adapter.md), and so did `ferry admin node remove`.
An edit of the network file did nothing, since the member's record lies over it. A mistyped `node move --key` led there too, and so did removing a live one of three while another was down.

The admin read the ledger through all its adapters, and the check of a change still took one untouched adapter for enough to correct it.

A record that removes an adapter is now entered through those that stay, which are the ones believed afterwards. So one of two can be removed, and one of three only while both others run. Any other change to three must leave two running as they are.
Refusing every change that leaves one of two untouched was the first thought, but no ledger could then have gained a second adapter.

It costs no speed. While one of three adapters is down, the others can get no new key and cannot be removed. A mistake with the second of two is corrected by removing it and adding it again.

`TestOneOfTwoAdaptersThatIsGoneCanBeRemoved` and `TestNoChangeRisksTheSecondOfThreeAdaptersWhileTheThirdIsDown` show it. I saw both fail without the fix.
