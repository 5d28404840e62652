package golden_test

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
)

// a rotates before it admits b.
func lateAdmission(w *world) {
	services := map[string]contract.Contract{"app": app}
	w.a = brokertest.New(w.T, w.terms, brokertest.Spec{Name: "a", Services: services, Rules: w.rules})[0]
	w.a.Rotate("second")
	w.a.Admit("b", w.terms)
	w.do(w.a, w.calls("echo", 0, "first")...)
	opening := w.a.Opening("b", 1)
	w.step(w.b, w.a.Pending(w.b)...)
	w.step(w.b, opening, opening)
	w.carry(2)
}
