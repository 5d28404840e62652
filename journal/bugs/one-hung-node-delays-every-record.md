# One hung node delayed every record

A tester, a model, removed a spare while another node hung. The others heard of it after 4 to 9 s, when `node remove` had long returned.

**Cause.** A process that learns of news asks all its ledger's nodes, and waited the full 4 s for each. A gateway could also put its first question to the hung node. The command counted its own wait from before the publication, which a hung node makes longer than that wait.

**Fix.** The process stops waiting once a quorum has answered and agrees on a record. It first asks the node that told it of the news. `node remove` counts from the moment at which the record is final.

**Cost.** `node remove` takes about a second longer. Admins' commands still wait for a hung node, since their checks need every answer that can be had.

**Test.** `TestR20AHungNodeHoldsUpNoRecordThatTheOthersHave`.
