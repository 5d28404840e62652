# Apps' own keys in sorted files, not in Pebble

## The problem

Each new call looks up a random key that is absent, and then keeps it for good. In Pebble every checkpoint's keys overlap the whole key space, so compaction rewrites old keys many times. Its filters are read whole into a cache that holds those of about 20 million keys.

## The two designs

`BenchmarkRandomKeys` in `internal/storage/store` has both: it looks up and sets 20,000 keys of 17 bytes a block, with values of 17 bytes. CPU is user plus system, with background work, on a 32-core AMD EPYC VM shared with other work. One run each.

| Keys so far | Pebble: µs a key | bytes written | kept | Files of keys: µs a key | bytes written | kept |
|---|---|---|---|---|---|---|
| 4 million | 2.7 | 154 | 62 | 0.9 | 106 | 34 |
| 20 million | 4.3 | 206 | 45 | 1.3 | 130 | 36 |
| 40 million | 6.1 | 372 | 44 | 1.4 | 169 | 34 |
| 100 million | | | | 1.4 | 183 | 33 |
| 160 million | | | | 1.8 | 283 | 33 |
| 180 million | | | | 1.4 | 157 | 33 |

Each figure is for the last few million keys, so a large merge shows as a peak, as at 160 million. There were 4 to 10 files throughout. The values are all zeros, which neither design compresses.

## Choices

- **Tiers, not levels.** A file is merged only when it grows fourfold. That writes each key few times and leaves more filters to ask, and a filter costs one cache miss.
- **Filters are mapped.** A cache of our own would need a size, and that size was what failed in Pebble.
- **A checksum in each line of the filter.** One flipped bit would make a kept key look new, and its call would run twice. A checksum of the whole filter would have to be read at every start.
- **Not built:** a hash table on disk, which writes a page for each key; and a trie of files by hash prefix, which bounds each merge but needs a file for every few megabytes.

The price is that the largest merge needs a second copy of the keys for a while, and that the filters must fit the page cache.
