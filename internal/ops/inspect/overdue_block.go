package inspect

// noteOverdue needs over a third of the nodes that answer, so that a faulty one cannot make a rest look like a halt.
func (l *Ledger) noteOverdue(answers []probed) {
	answering, waiting := 0, 0
	for _, answer := range answers {
		if answer.said != nil {
			answering++
		}
		if answer.said.GetBlockOverdue() {
			waiting++
		}
	}
	l.BlockOverdue = 3*waiting > answering
}
