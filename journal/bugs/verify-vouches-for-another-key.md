# `verify --settlement` vouched for another call than the one that was signed for

An independent tester, a model, found it. The survivor exchanged two keys in its draft, and put them back once the gone member's admin had marked one as executed and signed. `verify` then said that this admin had signed that call's refund.

**Cause.** Admins know a call by its key. The signatures covered only its pair and index, and `verify` compared only those.

**Fix.** `settlement sign` adds one signature, over the parts' signatures and the calls' keys. `verify` needs it, and needs the proof's key to be that of its call in the file and of no other call of that service. `apply` refuses keys that differ from those signed. No block changes.

The signature is the last of `signatures`, since release 3cac4e4d passes over a spare one and refuses an unknown field. Anyone can drop a signature, so `verify` refuses a file without it. `apply` took one at first, and so ended calls the other way from what was signed. It now takes one only with `--unsigned-keys`, so that a member on that release can still be settled with.

**Tests.** `TestASettlementVouchesOnlyForTheKeysThatWereSigned` and `TestASettlementBacksOnlyTheOutcomesThatWereSigned`.
