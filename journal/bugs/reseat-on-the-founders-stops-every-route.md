# A reseat on an earlier set of validators stopped every route

An independent tester, a model, grew a ledger from two validators to four, and reseated it on the first two. It answered nothing.

**Cause.** A root that is given by hand has no height. So readers and peers followed the old rotation by which that set had left.

**Fix.** `admin reseat` and `restore` refuse a set that has held office. One new key makes it another set. Giving every trusted root a height would have needed every peer to upgrade.

**Test.** `TestAnOrderSeatsNoFormerSetAndFitsNoStaleArchive`.
