# A wrapped secret was refused

An independent tester, a model, made a secret of 64 bytes with the manual's command, which wraps it, and put a comment in another file. Both were
refused with no line named, since the file was split at every space.

Wrapped secrets and comments are now read, and an error names the file and line.
`TestSecretsAreReadAsToolsAndPeopleWriteThem` shows it.
