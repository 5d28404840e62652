# A token file that could not be read again was passed over in silence

An independent tester, a model, found it with a job whose umask left the renewed file at mode 644. The client kept the last good token for any failure to read, so it showed an expired one for ever.

Failing at once would stop an app whose token is still good, as between a write and its `chmod`. So the last token stands until a gateway refuses it, and from then on each request fails with the file's error until it can be read. `TestATokenFileThatCannotBeReadAgainIsNamedN4` was an expected failure that asked for an error at once. It now asks for both halves, against a real gateway.
