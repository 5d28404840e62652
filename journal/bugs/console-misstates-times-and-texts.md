# The console misstated times and texts

An independent tester, a model, saw calls of just over 10 s shown as within 10 s, a refusal in Chinese as Base64, and a wait before saving left out with no word. A moving row lost the focus, the browser's own errors were shown, and a phone showed no figure.

Times were rounded to whole seconds, the tally cut a text inside a character, and quoting escaped other scripts' spaces and joiners. By reading, a held ending showed the wrong index, and the rate after a ledger's rest was spread over that rest.

Times are rounded up to a tenth, texts are cut between characters and keep what can be shown, and the page says what it leaves out. Rows move around the focused one, and the figures come first.

`TestARefusalsTextStaysText` and `TestTheCallsTableKeepsItsDecimalsItsFocusAndItsFiguresOnAPhone` failed without the fix.
