# A row left before the synchronous standby had it

An independent tester, a model, cut a synchronous standby off for 36 s and then promoted it. A fee was paid twice. The connector's own timeout had
ended a commit's wait for the standby, which PostgreSQL reports as success with a warning. The row then showed on the primary alone, and was sent.

Rows and votes now leave only after a later commit of the connector's own has returned with no warning. That costs one wait for the disk for each page
of rows, and a round trip for each run of votes.
`TestNothingLeavesThatASynchronousStandbyLacks` shows it.
