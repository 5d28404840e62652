package broker

import (
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func (k *keys) report(service string) []byte { return k.named(tagWorker, service, "report") }

// takeReport keeps a service's last report. It is for operators, and decides no call.
func (b *Block) takeReport(op *txn.Op) event.Result {
	switch {
	case b.settings.services[op.Service] == nil:
		return refuse(event.UnknownService, "%s has no service %s", b.broker.config.Ledger, op.Service)
	case len(op.Body) > 0:
		b.store.Set(b.keys.report(op.Service), op.Body)
	default:
		b.store.Delete(b.keys.report(op.Service))
	}
	return event.Result{Code: event.Done}
}

// Reports lists the services whose last report names a trouble, whose timers fail, or that lack a result's
// document.
func (v *View) Reports() (reports []*ledgerv1.ServiceReport) {
	documents := v.documentTroubles()
	for _, service := range v.settings.Services {
		text := v.timerTrouble(service.Name) + documents[service.Name]
		if text += string(v.reader.Get(v.keys.report(service.Name))); text != "" {
			reports = append(reports, &ledgerv1.ServiceReport{Service: service.Name, Troubles: text})
		}
	}
	return reports
}
