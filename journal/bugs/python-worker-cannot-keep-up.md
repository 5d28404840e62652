# The Python worker could not keep up with two calls a second

Two independent testers, both models, ran it with 500 ms blocks and 1 s of finality. It fell ever further behind, and after a pause it never recovered.

It waited for each request's block before it read the next offers, against the manual's advice. It now reads ahead, takes pairs in turns, drops offers
whose round is over, and has up to 32 requests in flight, at the cost of as many threads. The TypeScript worker did keep requests in flight, but answered a
whole response before it voted, and now takes turns too.

`TestTheWorkerVotesOnWhileEarlierVotesWaitForTheirBlock` shows it.
