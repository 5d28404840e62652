package process

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/querier"
)

// AnswerQueries does not return in a process that a node has started to run its Query handlers.
func AnswerQueries(contracts map[string]contract.Contract) { querier.Main(contracts) }
