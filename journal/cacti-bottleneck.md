# Cacti's bottleneck, and what Ferry does instead

The figures for other systems were measured before Ferry was written: one shared machine, loopback, one to three runs each.

## The problem

Hyperledger Cacti is the nearest existing gateway, and the usual complaint is that it keeps sessions in one process
and reopens its database for each access. Before designing round that we needed to know whether it is the cause.

The complaint joins two programs. Weaver's relay opens its database 8 times a request, with over 20 fsyncs, under an
exclusive lock. The SATP gateway is the one with sessions in memory.

## Options

| Option | Requests a second | What remains |
|---|---|---|
| Weaver as shipped, with a mock driver and no ledgers | 31, and 5 with 100,000 stored records | 6% to 22% fail or time out |
| Hold the handle open and pool connections | 2,700 to 3,180, no longer durable | Work for each request; no order; no deduplication; the request lives on one node |
| Move that state to a shared database | not built | A store that 60 members must all trust, on the path of every call |
| **Keep no state outside the ledgers** | see [performance](../docs/review/performance.md) | Progress must be readable from the two ledgers |

## The choice

The obvious fix gains a hundredfold and is still 16 times short of the peak, with none of the promises. The real limit
is that every hop does its work once for each request, and that a request belongs to a node.

So a relay has no disk and no notion of a request. It compares two numbers for each route and moves bytes that it does
not decode. A gateway holds a call only until its block is final, and the key in ledger state makes a resend through
any other gateway safe. Losing either kind of node loses nothing, so failover needs no agreement.
