# A stranger's certificate took 10 MiB of a node for each idle connection

An independent tester, a model, showed a node a certificate of 240 KB that lists 60,000 URIs. Go parses that into forty times its size and
keeps it with the connection. 200 idle connections took 2 GiB, and a node keeps 8,192. Another member's nodes could do the same to a relay.

`socket.BoundHandshake` reads at most 8 KiB until the certificates have come, and refuses over 2 KiB of them. It is on both ends of links to
a node's port, and on the listening end of the consensus port. A check after parsing alone would leave thousands of parses in progress.
The cost is that a tool with a long chain cannot call a node; Ferry's certificate is under 1 KiB.
`TestNeitherEndTakesALargeCertificate` shows it.
