package store

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/storage/store/keyfile"
)

// mergeIfDue starts to merge the newest files if they hold mergeFactor times the keys of the oldest among them.
// Small merges do not wait for a large one. It needs the lock.
func (x *keyIndex) mergeIfDue() {
	var inputs pinnedKeys
	var keys int64
	for i, file := range slices.Backward(x.files) {
		if file.merging {
			break
		}
		keys += file.Keys()
		if keys >= mergeFactor*file.Keys() && len(x.files)-i >= mergeFactor {
			inputs = x.files[i:]
		}
	}
	// On a disk that is nearly full the files stay as they are, and look-ups take longer.
	if len(inputs) == 0 || x.stopping.Load() || x.dir.free() < inputs.bytes()+minReserveBytes {
		return
	}
	for _, file := range hold(inputs) {
		file.merging = true
	}
	x.merges.Go(func() {
		defer inputs.release()
		if err := x.merge(inputs); err != nil {
			_ = x.fail(fmt.Errorf("merge the files of keys: %w", classify(err)))
		}
	})
}

func (x *keyIndex) merge(inputs pinnedKeys) (err error) {
	output, err := x.create(span{inputs[0].after, inputs[len(inputs)-1].last})
	if err != nil {
		return err
	}
	defer output.abandon()
	for key, value := range keyfile.Scan(inputs.plain(), keyfile.Key{}, &err) {
		if x.stopping.Load() {
			return nil
		}
		output.Add(key, value)
	}
	if err != nil {
		return err
	}
	merged, err := output.finish()
	if err != nil {
		return err
	}
	x.drop(x.replace(inputs, merged))
	return nil
}

// replace returns the files that are left over: the inputs, or their merger if an import has replaced them meanwhile.
func (x *keyIndex) replace(inputs pinnedKeys, merged *indexFile) []*indexFile {
	x.mu.Lock()
	defer x.mu.Unlock()
	at := slices.Index(x.files, inputs[0])
	if at < 0 {
		return []*indexFile{merged}
	}
	x.files = slices.Replace(slices.Clone(x.files), at, at+len(inputs), merged)
	x.mergeIfDue()
	return inputs
}
