# A void signature counted again

An independent tester, a model, replaced an admin's key and put it back. Its signature on a waiting change, which the log had shown as void, then counted.

The mark was worked out on reading, and never stored.

Rules 6 store it in the block that takes the key's role away. Under rules 5, `admin approve` refuses a change that has such a signature.

The story "key that is put back" in `broker/golden` fails without the fix.
