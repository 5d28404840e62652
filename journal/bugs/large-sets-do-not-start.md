# Two ledgers of 64 validators did not start on six cores

It was known, and unexplained. I reproduced it with 128 processes held to six cores: after 70 s no node answered, and links were being lost by the
thousand.

Three things each made more work out of being late. A handshake was given up after 4 s, and paid for again. A process whose poll of one node timed out
shook hands with all 64, every 2 s. And a node that lacked votes asked all 63 peers at least every 2 s, each of which went through all its votes to
answer.

All three now scale with the ledger. A handshake gets 4 s for each twelve peers. After a silent node, all are asked only once in a quarter as many
polls as there are nodes. The gaps between requests for votes grow with each eight validators. Nothing changes under eight nodes. In a set of 64, a
lost vote is asked for again up to 16 s later, in place of 2 s.

With the first two changes the links held for 50 s, and still nobody answered in 120 s. With all three, every node answered in 50 s. That is one run
each, and sets of 256 were not tried. `TestALargeSetAsksForVotesLessOften` shows the third change. The first two have no test.
