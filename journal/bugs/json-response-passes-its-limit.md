# A response in JSON can pass 4 MiB

An independent tester, a model, read a large log as JSON, and got a response of 5.6 MB.

**Cause.** A gateway measures a response in its binary form, and JSON gives bytes in base64.

**Why it stays open.** A log may have 4,095 KiB of any bytes, and no JSON string of 4 MiB holds those. To refuse the log would stop its readers for good. To send it in parts would give present readers each part as a log. A lower limit would fail handlers that work today.

**Test.** `TestNoResponseInJSONIsOverFourMiB`, as an expected failure.
