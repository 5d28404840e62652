package webhook

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
)

const leastSecretBytes, mostSecretBytes = 24, 64

var errSecret = errors.New("each secret must be whsec_ and then 24 to 64 random bytes in base64")

// ParseSecrets reads a file of secrets. It may have comments after a #, and secrets that base64 or openssl has wrapped.
func ParseSecrets(file string) (keys [][]byte, _ error) {
	var secrets []string
	var lines []int
	for i, line := range strings.Split(file, "\n") {
		line, _, _ = strings.Cut(line, "#")
		for word := range strings.FieldsSeq(line) {
			secret, prefixed := strings.CutPrefix(word, "whsec_")
			if last := len(secrets) - 1; !prefixed && last >= 0 && continues(secrets[last], secret) {
				secrets[last] += secret
			} else {
				secrets, lines = append(secrets, secret), append(lines, i+1)
			}
		}
	}
	for i, secret := range secrets {
		key, err := base64.StdEncoding.DecodeString(secret)
		if err != nil || len(key) < leastSecretBytes || len(key) > mostSecretBytes {
			return nil, fmt.Errorf("line %d: %w", lines[i], errSecret)
		}
		keys = append(keys, key)
	}
	if keys == nil {
		return nil, errSecret
	}
	return keys, nil
}

// continues reports whether a word follows a full line of base64, and is too short to be a secret of its own.
func continues(before, word string) bool {
	return (len(before) == 64 || len(before) == 76) && len(word) < base64.StdEncoding.EncodedLen(leastSecretBytes)
}
