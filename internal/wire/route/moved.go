package route

import "tidewater.example/ferry/internal/wire/limit"

// MaxNameBytes is package limit's, under its former name.
const MaxNameBytes = limit.NameBytes
