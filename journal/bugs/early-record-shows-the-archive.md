# A record of an early release showed anyone the archive's address

A model listed it among the known issues. Release 0.4.0 put the address into records, which are public.

**Cause.** Only the member can sign another, and nothing made it do so.

**Fix.** `ferry admin upgrade` publishes one, where the record key is. Whoever has fetched the old record still has the address.

**Cost.** Under approvals, that upgrade takes a second one.

**Test.** `TestAnUpgradeReplacesARecordThatShowsTheArchive`.
