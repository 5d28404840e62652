# One peer's rotations slowed every block

An independent tester, a model, found it. A peer sent deliveries of nothing but rotations to 1,024 validators, and an honest ledger made 10 blocks where it should have made 60.

Every rotation had its keys checked, and none cost anything at the intake rate.

Rules 6 check only one that ends a delivery, and charge half a second for it. The others cost their bytes. They also refuse an announcement whose rotations change the kind of trust root, on which validators with different verifiers
would have disagreed. An honest rotation takes a tenth of its route's slack. See the story "flood of rotations" in `broker/golden`, and `TestR19AnAnnouncementKeepsItsKindOfRoot`.
