package broker

import (
	"regexp"
	"strings"
)

// sourcePlaces matches what libraries of errors add to a text: " [dir/file.go:10]", or the frames of a stack.
var sourcePlaces = regexp.MustCompile(` \[[^\[\]\n]*\.go:\d+\]|\n[^\n]*\n\t[^\n]*\.(go|s):\d+( \+0x[0-9a-f]+)?`)

// placeless makes a handler's failure into text for receipts and state. It leaves out places in the source code, which
// differ between two builds of one contract.
func placeless(text string) string {
	if strings.Contains(text, ".go:") {
		text = sourcePlaces.ReplaceAllString(text, "")
	}
	return cleanText(text)
}

func cleanText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "")
}
