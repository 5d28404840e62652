package cli

import (
	"strings"
	"testing"
)

// The verdict that ends a deferred call has its result alone.
func TestAVerdictWithNoPayloadProvesNoEmptyOne(t *testing.T) {
	var out strings.Builder
	verifiedVerdict{Result: []byte("policy")}.write(&out)
	if said := out.String(); strings.Contains(said, "payload") || !strings.Contains(said, `"policy"`) {
		t.Errorf("it says:\n%s", said)
	}
}
