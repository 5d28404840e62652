# A burst delays its own route

## The problem

A hub's next block is cut when the last is attested, and took all that had come meanwhile. Offered more than it carries, each block was larger than the last, up to `block_mib`.
In `full-hub` a manifest of 13 MB/s on one route made blocks of 35 MB and 1.8 s, and the other routes' calls took 4 to 7 s.

## The rule

**A proposer takes only the work that fills a short turn, and routes share that room max-min fairly.**
