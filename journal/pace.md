# The pace of a busy ledger

## The problem

Under load, nine tenths of a call's time was spent waiting for a block's slot. A call takes three blocks, or four with a worker, so its p99.9 is three or four intervals and a hop.
The target of 1.1 s therefore needs an interval of about 250 ms, and a new ledger had 500.
