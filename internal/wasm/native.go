package wasm

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// NativeDir is the folder of a node's data that has its modules' compiled code. The node runs what is there, so no
// copy of the data may bring it to another.
const NativeDir = "modules"

// sealFile has the digest of all else in a module's folder. wazero's checksum leaves out where functions begin.
const sealFile = ".sha256"

// loadKept is Load with the compiled code that a folder has, if that is just as this function left it.
func loadKept(code []byte, options Options, dir string) (*Module, error) {
	options.CacheDir = dir
	sealed, errSeal := os.ReadFile(filepath.Join(dir, sealFile))
	if found, err := digestOf(dir); errSeal == nil && err == nil && bytes.Equal(found, sealed) {
		return Load(code, options)
	}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	module, err := Load(code, options)
	if err != nil {
		return nil, err
	}
	if sealed, err = digestOf(dir); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(dir, sealFile), sealed, 0o600); err != nil {
		return nil, err
	}
	return module, nil
}

// digestOf covers the files' names too, since wazero takes a name to say what was compiled, and for which processor.
func digestOf(dir string) ([]byte, error) {
	folder, digest := os.DirFS(dir), sha256.New()
	err := fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == sealFile {
			return err
		}
		file, err := folder.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		size, err := io.Copy(digest, file)
		fmt.Fprintf(digest, "%q %d\n", name, size)
		return err
	})
	return digest.Sum(nil), err
}
