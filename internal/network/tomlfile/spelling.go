package tomlfile

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// checkSpelling refuses a field that the decoder has matched in another case, and by which it could overrule the true
// one. It is given the value at a path, and the type into which that was decoded.
func (f *File) checkSpelling(path string, value any, into reflect.Type) (mistakes error) {
	table, _ := value.(map[string]any)
	at := func(key string) string { return strings.TrimPrefix(path+"."+key, ".") }
	switch into.Kind() {
	case reflect.Pointer:
		return f.checkSpelling(path, value, into.Elem())
	case reflect.Slice:
		list, _ := value.([]any)
		for i, entry := range list {
			mistakes = errors.Join(mistakes, f.checkSpelling(fmt.Sprintf("%s[%d]", path, i), entry, into.Elem()))
		}
	case reflect.Map:
		for _, key := range slices.Sorted(maps.Keys(table)) {
			mistakes = errors.Join(mistakes, f.checkSpelling(at(key), table[key], into.Elem()))
		}
	case reflect.Struct:
		keys := slices.Sorted(maps.Keys(table))
		for _, field := range reflect.VisibleFields(into) {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			for _, key := range keys {
				if key == name {
					mistakes = errors.Join(mistakes, f.checkSpelling(at(key), table[key], field.Type))
				} else if strings.EqualFold(strings.ToLower(key), name) {
					mistakes = errors.Join(mistakes, f.Errorf(at(key), "unknown field: it is spelt %s", name))
				}
			}
		}
	default:
	}
	return mistakes
}
