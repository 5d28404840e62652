# A new PostgreSQL connector waits beside old gateways or nodes

An independent tester, a model, upgraded the connector first. No trigger's call left until the gateways and nodes followed, and the problem advised starting the connector or deleting its service.

The survey needs `ListOpenPairs`, which the last release lacks. The problem now says so.

The wait stays. A survey of only the pairs that the database knows would miss one whose first call a restore had lost, and a trigger could pay twice. The old API cannot list a service's pairs.
`TestTheLastRelease` shows it as an expected failure, under "serves a new PostgreSQL connector".
