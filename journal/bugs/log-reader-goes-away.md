# A process died when its log's reader did

An independent tester, a model, closed the pipe to which a gateway and a relay logged. Each died of SIGPIPE at its next line, which came when its ledger restarted.

Go ends a program that writes to a broken pipe on its standard output or error, unless it catches the signal. An earlier fix covered only a reader that stalls, and left out `ferry up` and the last line of a process that fails.
So such a process could not exit, and was never restarted.

Every command that serves now goes through `outliveReader`: nodes, gateways, relays, connectors, `up` and `console`. It catches the signal, and sends standard error through the log that drops what nobody reads.
Other commands still end quietly with their reader, as `ferry calls | head` needs.

`TestProcessesOutliveTheReaderOfTheirOutput` and `TestAProcessThatFailsEndsThoughNobodyReadsWhy` show it.
