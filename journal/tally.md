# Counting calls and their times

**The problem.** The target is an outcome within seconds, and no operator could see that number. For two minutes every call to one peer took over 10 s, and
the console said "None seen". When 300 of 300 calls were rolled back, the metrics counted 300 as done.

## Who counts

Gateways already decode outcomes, but a reader's key is known to nodes only, and a gateway restarts with every change of pace. The console could read an hour of blocks, which is
gigabytes at a hub. So each node counts the blocks that it publishes, in memory, and the metrics, `doctor` and the console all show that one count.

## Which step takes the time

| Option | Result |
|---|---|
| Take the ack of a call's segment as its arrival. | A wrong guess. Acks ride on traffic, so behind a slow worker the ack comes with the receipt. |
| Each receipt states how long its call waited. | Exact, but it needs a feature bit, a time in every inbox entry, and a field in the outcome that the fourth release's gateway would refuse. |
| A notice with the peer's block time. | It changes every block's digest for the sake of a diagnosis, and that gateway reads the registry again for each notice. |
| **A field of the block's record that nothing proves.** | Records already carry each node's own timings. No rule changes, and it works under rules 4. |

The source thus knows when the peer sealed the receipt, which splits a call's time in two. The destination times its worker from the offer to the verdict. Where one time does not hold for all
of a block's outcomes, as after an outage, the block gives none, since a wrong time would blame the wrong party.

## Labels

A series for each peer, service, verdict and reason would be a million for a hub of 1,000 peers and 60 services. So peers and services have separate families, a peer's histogram has two buckets, and a
series begins with its first call. That has a trap: a series that begins at 300 has an `increase` of zero, which is the very burst that had gone unseen.
Starting every series at zero would cost 16 for each peer, used or not. The shipped rules count a new series whole instead.

## When it is a problem

An hour's figures cannot make `doctor` fail, or it would fail for an hour after each repair. A service is *rolled back* after ten in a row, which one that refuses a third of its
calls does once in 90,000. It is *slow* if late calls ended in three of the last six slots of ten seconds. A healed partition ends all its late calls in one or two.
The first version let a stalled pair hide both findings. In a browser, a worker that took 6 s then showed as five stalled lanes that changed with every reading, and never as a slow worker.

A source keeps no list of its open pairs, and keeping one would cost every call. So a node looks through its pairs when it is asked, for at most a fiftieth of one core.

## Cost

Counting first gathered each block's calls by service and merged those, which took 3.0% of a node's CPU in a profile of `consortium-small`, where few calls share a pair. Counting each call straight into place took 1.1%.
Builds with and without the counting, the blocks' timing and the [tokens' names](approvals.md) then ran side by side on one busy machine, three times on new seeds, for about 25 s of load each. The differences are near that method's noise.

| Scenario | Microseconds of CPU a call, with | Without | Mean | Worst run |
|---|---|---|---|---|
| `one-pair-replicated` at half its rate | 86, 88, 87 | 86, 89, 85 | 0.4% more | 2.4% more |
| `consortium-small` | 211, 208, 199 | 209, 207, 194 | 1.3% more | 2.6% more |
