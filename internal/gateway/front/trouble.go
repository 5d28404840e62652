package front

import (
	"net/http"

	"google.golang.org/grpc/health/grpc_health_v1"

	"tidewater.example/ferry/internal/transport/rpc"
)

// withTrouble tells doctor what is wrong with the store of documents.
func withTrouble(trouble func() string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if trouble != nil && r.URL.Path == grpc_health_v1.Health_Check_FullMethodName {
			if text := trouble(); text != "" {
				w.Header().Set(rpc.StoreHeader, text)
			}
		}
		next.ServeHTTP(w, r)
	})
}
