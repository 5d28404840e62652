package registry_test

import (
	"reflect"
	"testing"

	"tidewater.example/ferry/internal/wire/registry"
)

func TestG1EveryKindOfChangeHasASubject(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[registry.Change]()) {
		var change registry.Change
		switch value := reflect.ValueOf(&change).Elem().FieldByIndex(field.Index); {
		case field.Name == "Basis", field.Name == "Approves", field.Name == "Consent", field.Name == "Handover":
			continue
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		default:
			value.Set(reflect.ValueOf('x').Convert(field.Type)) // a name or a number
		}
		if change.Subject("port") == "" {
			t.Errorf("%s has no subject", field.Name)
		}
	}
}
