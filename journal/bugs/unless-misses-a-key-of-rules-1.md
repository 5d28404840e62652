# `Call.Unless` missed a key that was used under rules 1

A model suspected it from the code, and a test of the broker showed it. A call that needed a key unused was saved, although that key had been withdrawn under rules 1.

The `after` had only the key's hash, and those rules stored keys as text. It now has the key itself, which the broker looks up as it does any other. This changes a form that no release has had.

**Cost:** `Unless` has at most 48 bytes. The PostgreSQL connector's keys have at most 32.

`TestR7AKeyThatWasUsedUnderRules1IsNotUnused` fails without the fix.
