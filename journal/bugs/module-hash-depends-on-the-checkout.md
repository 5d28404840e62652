# A module's hash depended on where Ferry was checked out

An independent tester, a model, built one contract as its author and as its approver, each with the tutorial's `replace` and a checkout of their own. The hashes differed, so the approver could not check the upload.

**Cause.** `go build` writes its build information into the module, with the path of each replacement. `-trimpath` leaves that, and no flag turns it off.

**Fix.** `ferry contract build` has Go compile the packages, and runs the linker itself with no build information. `debug.ReadBuildInfo` in a module now finds none, and `-ldflags` in `GOFLAGS` no longer reaches it.

The same tester found that a Go module which vendors could not build a contract, and was told to make `go build` work, which it did. Only the generated main package imports `contract/guest`, so that was not vendored.
The command now says which import to add. To build past the vendor folder was not chosen, since the module would then differ from the source that was reviewed.

`TestAModulesBytesHoldNoPathOfItsMachine` and `TestAVendoredContractIsToldWhatItLacksAndThenBuilds` show them.
