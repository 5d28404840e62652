# Results' documents blocked each other, and swamped the gateway

Models found that two documents of 3 MiB never came under a quota of 4, and that 96,000 which could not come took a gateway to 1.5 GiB and three cores.

**Cause.** Every want was charged at once and shown to the gateways, and each was then compared with the sum of all.

**Fix.** A result's want waits in its peer's line until it fits, and gateways see 1,024 of a peer's at most. The upgrade to rules 8 lines up those that were under way. See [the account](../documents-account.md).

**Cost.** A transfer that is under way at the upgrade begins again.

**Test.** `TestA4ResultsDocumentsThatFitOneAtATimeAllCome` and `TestA4ResultsDocumentsThatNeverComeAreFetchedInTurns`.
