# `trace` took a mistyped service for an unsaved call

An independent tester, a model, saw it once. No service matched, so nothing was looked up, and the command advised a resend. It now says that the ledger has no such service.
See `TestTraceDoesNotTakeAMistypedServiceForAnUnsavedCall`.
