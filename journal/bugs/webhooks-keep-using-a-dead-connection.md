# Webhooks kept using a dead connection

An independent tester, a model, silenced the connection to a service with HTTP/2. All later calls stalled, since every pair shared it and no timeout
closed it.

The connector now pings after 5 s of silence, and leaves a connection that has not answered 10 s later.
`TestADeadConnectionOfHTTP2IsLeft` shows it.
