# A faulty validator left a dismissal that no operator could overrule

An independent tester, a model, had a faulty validator with an unused order send its siblings a [note of a dismissal](../dismissals.md) from a member that does not exist. They stood down at every start, and `ferry proceed` refused that name.

A note is overruled by the name of the member that showed it, and `proceed` took only the names of known members.

It now also takes any name under which the node has heeded a dismissal, and a note with no valid name is not heeded. `TestAnOperatorCanOverruleAnyNoteThatANodeHeeds` fails without that.
