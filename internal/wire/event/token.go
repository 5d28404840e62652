package event

// tokenMark starts the Parent of a call that an app made, and no true parent. A program of the fourth release finds no
// parent in it, and a proof conceals it as it does any other.
const tokenMark = 2

// AppendToken encodes the name of the token under which a call was made, in the place of its parent (G2).
func AppendToken(out []byte, name string) []byte { return append(append(out, tokenMark), name...) }

// TokenOf decodes what AppendToken wrote. It returns "" for anything else.
func TokenOf(parent []byte) string {
	if len(parent) == 0 || parent[0] != tokenMark {
		return ""
	}
	return string(parent[1:])
}
