# A peer's deadline tied up the PostgreSQL connector

An independent tester, a model, sent calls on 256 lanes with a deadline in the year 296,000. Every vote failed on the timestamp, those pairs kept all
of the connector's hands, and another peer's payments expired.

Both connectors now keep a deadline to the years 1970 to 9999, by one function. Pairs that fail [no longer keep all the hands](locked-account-holds-up-other-pairs.md).
`TestAPeersDeadlineIsKeptToWhatCanBeWritten` shows it.
