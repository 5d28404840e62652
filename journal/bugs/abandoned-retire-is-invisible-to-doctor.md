# `doctor` missed a member that had begun to retire

An independent tester, a model, let `retire` run out of time. Every new call to and from that member was refused, and both ends reported no problem, since only a suspension showed on a route.

`doctor` and `status` now name each retiring member that the ledger's registry has. A look reads the registry too. See `TestDoctorNamesAMemberThatHasBegunToRetire`.
