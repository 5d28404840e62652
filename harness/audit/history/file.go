package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
)

// Write saves the history as compressed JSON.
func (h *History) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	out := bufio.NewWriter(packed)
	return errors.Join(encode(out, reflect.ValueOf(h)), out.Flush(), packed.Close(), file.Close())
}

// encode gives the library one element of a list at a time. Given the whole, it would hold several copies of the text.
// Each failure to write is left for the writer's Flush to report.
func encode(out *bufio.Writer, v reflect.Value) (err error) {
	separator := ""
	member := func(label string, value reflect.Value) {
		_, _ = out.WriteString(separator + label)
		separator, err = ",", errors.Join(err, encode(out, value))
	}
	whole := func(value reflect.Value) {
		text, failure := json.Marshal(value.Interface())
		_, _ = out.WriteString(separator)
		_, _ = out.Write(text)
		separator, err = ",", errors.Join(err, failure)
	}
	switch v = reflect.Indirect(v); v.Kind() {
	case reflect.Struct:
		_ = out.WriteByte('{')
		for _, field := range reflect.VisibleFields(v.Type()) {
			if !field.Anonymous {
				member(fmt.Sprintf("%q:", field.Name), v.FieldByIndex(field.Index))
			}
		}
		_ = out.WriteByte('}')
	case reflect.Map:
		if v.IsNil() {
			whole(v)
			break
		}
		_ = out.WriteByte('{')
		for key, value := range v.Seq2() {
			member(fmt.Sprintf("%q:", key), value)
		}
		_ = out.WriteByte('}')
	case reflect.Slice:
		_ = out.WriteByte('[')
		for i := range v.Len() {
			whole(v.Index(i))
		}
		_ = out.WriteByte(']')
	default:
		whole(v)
	}
	return err
}

// Read loads what Write saved.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	h := new(History)
	return h, json.NewDecoder(packed).Decode(h)
}
