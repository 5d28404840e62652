package archive

import (
	"fmt"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/encrypt"
)

// encryptionInEnvironment is the server-side encryption that each upload asks for, or nil. The objects are encrypted
// already, so it only satisfies a bucket's policy.
func encryptionInEnvironment() (encrypt.ServerSide, error) {
	setting := os.Getenv("FERRY_ARCHIVE_SSE")
	switch keyID, named := strings.CutPrefix(setting, "aws:kms:"); {
	case setting == "":
		return nil, nil
	case setting == "AES256":
		return encrypt.NewSSE(), nil
	case setting == "aws:kms":
		return encrypt.NewSSEKMS("", nil)
	case named:
		return encrypt.NewSSEKMS(keyID, nil)
	}
	return nil, fmt.Errorf("FERRY_ARCHIVE_SSE is %.80q, and not AES256, aws:kms or aws:kms:KEY-ID", setting)
}
