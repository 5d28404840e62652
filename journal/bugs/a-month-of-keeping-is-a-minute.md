# `--keep-documents 1m` erased a service's documents after a minute

A model tried another project's report on Ferry. An admin who has seen `90d` and `10y` types `1m` for a month, and every past document is gone within a second.

**Cause.** The command took Go's durations beside days and years, and never said what it had set.

**Fix.** A period in `m` alone is refused, and the command repeats the period in days.

**Cost.** A script that meant minutes must give seconds.

**Test.** `TestAnAdminSetsAQuotaAndAPeriod`.
