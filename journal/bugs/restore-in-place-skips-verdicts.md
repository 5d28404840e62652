# A restore under a running connector skipped verdicts for good

An independent tester, a model, ran `pg_restore --clean` while the connector ran. An executed payment was never applied again, with no sign. The dump
held the copy's own row, no session ended, and the copy stored its cursor over the restored one.

Each batch now names the cursor at which it began, and is refused if the database is behind that. The fence also notices any logical restore.
`TestACursorThatGoesBackUnderALivingSessionIsNotSteppedOver` shows it.
