# Offers in JSON outgrew what a stock gRPC client accepts

An independent tester, a model, had 40 lists of digits wait for a worker that asked for JSON. Each stream's first response was 5.9 MB, the client refused it, and the calls stalled.

Responses were cut at 1 MiB of stored payload, and a digit with its comma takes 11 bytes as a protobuf value. They are now cut by their size as sent, which costs one more pass over each offer.
Outcomes and verdicts are cut at 128 KiB, and so stay under 4 MiB even with the largest call's payload and result.

`TestOffersInJSONFitAStockGRPCClient` shows it.
