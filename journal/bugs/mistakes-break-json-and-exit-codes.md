# Some mistakes on the command line broke the rules for scripts

A tester, a model, found that `--lane 300 --json` printed text, and that `ferry check` without its argument exited with 1.

Parsing stops at the first bad flag, so it never reached `--json`. After a mistake the command line is now parsed again for that flag alone.
`check` used Cobra's own check of arguments, whose error was not marked as a mistake. Every command's check is now marked in one place, which
covers the commands that other binaries add. `TestAMistakeBeforeTheJSONFlagIsReportedInJSON` and `TestAnAddedCommandsWrongArgumentsAreAMistake` show them.
