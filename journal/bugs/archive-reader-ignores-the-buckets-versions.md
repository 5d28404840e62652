# Some readers ignored the bucket's versions

An independent tester, a model, deleted a span's objects in a bucket with versions. `calls --from archive` said that its blocks were lost. So did running nodes, for a span from before rules 5.

**Cause.** Versions were read only by a node with siblings, and only for spans of the present form.

**Fix.** Every reader goes by `archive_versioned`, for both forms.

**Test.** `TestAReaderWithNoSiblingsReadsTheVersions` and `TestOldObjectsAreReadFromTheVersions`.
