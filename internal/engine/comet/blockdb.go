package comet

import (
	"log/slog"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

func openBlockDB(dir string, _ *slog.Logger) (dbm.DB, error) {
	return dbm.NewGoLevelDBWithOpts("comet", dir, &opt.Options{Compression: opt.NoCompression})
}
