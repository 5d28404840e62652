# A newcomer showed other fingerprints than the founders

An independent tester, a model, followed the manual's join with no fault. The newcomer's `member list` then gave other fingerprints for both founders and for the network.
The manual tells the next newcomer to compare two members' fingerprints, which would have said that one of them lies.

Until a member publishes, its record is the one that a network file stands for, and a ledger's genesis derives it from its own file. The newcomer's file listed a founder's
validators in the order of the trust root, and not that of the record. If the founder had rotated, it listed other validators, as it must for the route to start.

A new file now keeps the record's order. Where it would still stand for another record, `member join` and `member export` put the true one's description in the member's
`first_record`. Leaving the validators out of the fingerprint would have needed no field, but old and new commands would then refuse each other's fingerprints.

It costs nothing in speed. The third release refuses a file with that field, so a newcomer that is sent one needs this release. A member that joined earlier keeps its other
fingerprints until each founder has run `member publish`. That stays a known issue. The two ledgers hold different unsigned records, and only the record key, which no node has, can say which is true.
To sort the validators before hashing would change the fingerprints that released programs print, and would not cover a founder that had rotated.

`TestANewcomerHasTheFoundersFingerprint` and `TestANewcomerHasTheFingerprintOfAFounderThatRotated` failed without the fix. The second's check of `export` was added afterwards.
