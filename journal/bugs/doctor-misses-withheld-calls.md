# `doctor` and `trace` did not name withheld calls

A tester, a model, saw `doctor` find nothing while thousands of [withheld calls](../insisting.md) had no outcome, and `trace` blame the route's pace. Such calls are in no window, so `doctor` did not count them,
and it left out a peer that had retired or was gone as one that was owed nothing.

Both now say why the calls wait and what ends that. `TestDoctorAndTraceNameWithheldCalls` shows it.
