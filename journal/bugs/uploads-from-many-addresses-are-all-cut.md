# Uploads from many addresses were all cut at a narrow link

The model that mended [the same for one address](parallel-uploads-are-all-cut-as-stalled.md) left it as a known issue. With 200 addresses at 6 kB/s each, all were cut after 16 s, and so were their resends.

**Cause.** Each address had to bring 16 KiB/s, though they shared the server's link.

**Fix.** A byte counts once for each address that is awaited as it comes. So addresses share the least rate, as one address's requests do. A pause is still judged for each address alone, so nobody's traffic excuses another's silence.

**Cost.** A client with many addresses can now hold requests open with 16 KiB/s in all, where it needed that for each. What it holds is bounded as before: by its token's share, or by the strangers' account, which ends the greediest first.
Each read of a body takes up to three atomic operations more. That was not measured.

**Test.** `TestUploadsFromManyAddressesShareTheServersLink`, which was the expected failure. It now also has addresses that drip, and that stop. The fix was not tried on a real link.
