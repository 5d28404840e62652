// Package hint gives an error something to try next, which the command line prints below it.
package hint

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// nextError is a failure that comes with something to try.
type nextError struct {
	error
	next string
}

func (e nextError) Unwrap() error { return e.error }

// Next adds what to try next to err, unless that is nil.
func Next(err error, format string, args ...any) error {
	if err == nil {
		return nil
	}
	return nextError{err, fmt.Sprintf(format, args...)}
}

// Of returns the last hint that was added to err, or "".
func Of(err error) string {
	hinted, _ := errors.AsType[nextError](err)
	return hinted.next
}

var plainWord = regexp.MustCompile(`^[\w./:@=+,-]+$`)

// Quote writes text as one word of a suggested command, so that pasting it runs nothing else.
func Quote(text string) string {
	switch {
	case plainWord.MatchString(text):
		return text
	case utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }):
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	escaped := strconv.Quote(text)
	return "$'" + strings.ReplaceAll(escaped[1:len(escaped)-1], "'", `\'`) + "'"
}

// Some lists the first few names.
func Some(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return cmp.Or(strings.Join(names, ", "), "(none)")
}
