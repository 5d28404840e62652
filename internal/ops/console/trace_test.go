package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestATraceKeepsUpAndTellsAll(t *testing.T) {
	o := testnet.Running(t, "--service", "port/books=broken")
	o.Expect("call port/books customs/echo forty-crates --key k --detach", 0)
	page := browse(o, serve(o))
	page.trace("k")
	page.shows("traces", "the books are closed", "Result forty-crates")
	page.holds(`/Deadline\s+\d+ \w+ \d{4}\D+\d\d:\d\d:\d\d GMT\+9/.test(document.getElementById("traces").innerText)`)
	o.Expect("admin waive port/books customs/echo 1", 0)
	page.shows("traces", "Handler waived", "Settled")
	page.holds("!" + has("traces", "Waits for"))

	o.Expect("admin service add customs/desk refuses --callers port/echo", 0)
	o.Expect("call port/echo customs/desk --key refused --detach", 0)
	page.trace("refused")
	page.shows("traces", "rolled back", "Refusal the seal is broken", "settled port rolled back")
	page.holds(`[...document.querySelectorAll(".steps li")]
		.map((step) => getComputedStyle(step).borderTopColor).join() ==
		[...Array(3).fill("rgb(29, 122, 76)"), ...Array(3).fill("rgb(198, 47, 47)")].join()`)
}

func TestAPastedKeyIsFound(t *testing.T) {
	o := testnet.Running(t)
	longest := strings.Repeat("k", limit.KeyBytes)
	for _, key := range []string{"one", "two", `"two"`, "three", longest} {
		o.OK("call", "port/echo", "customs/echo", "--key", key)
	}
	page := browse(o, serve(o))
	for at, pasted := range []string{"one ", "'two'", `"two"`, ` "three" `, `"` + longest + `"`} {
		page.trace(pasted)
		page.shows("traces", fmt.Sprint("index ", at+1))
	}
}

// inOrder is the condition that, outside the key, every word of a trace reads from left to right on one line.
const inOrder = `(() => {
	const texts = document.createTreeWalker(document.getElementById("traces"), NodeFilter.SHOW_TEXT);
	let words = 0;
	for (let text; text = texts.nextNode(); ) {
		if (text.data.includes("\u202e")) continue;
		const place = (at) => {
			const range = new Range();
			range.setStart(text, at);
			range.setEnd(text, at + 1);
			return range.getBoundingClientRect();
		};
		for (const word of text.data.matchAll(/[a-z]{2,}/g)) {
			const [first, last] = [place(word.index), place(word.index + word[0].length - 1)];
			if (first.left >= last.left || first.top != last.top) return false;
			words++;
		}
	}
	return words > 20;
})()`

func TestATraceIsLegibleOnAPhoneWhateverItsKey(t *testing.T) {
	o := testnet.Running(t)
	const key = "a\u2069\u202eb"
	o.OK("call", "port/echo", "customs/echo", "--key", key)
	page := browse(o, serve(o))
	page.trace(key)
	page.shows("traces", "executed")
	page.holds(inOrder)
	page.do(chromedp.EmulateViewport(320, 640, chromedp.EmulateMobile))
	page.nextReading()
	page.holds(inOrder)
	page.holds("document.documentElement.scrollWidth <= 320")
}
