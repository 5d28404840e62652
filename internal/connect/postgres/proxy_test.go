package postgres

import (
	"bufio"
	"net"
	"testing"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/internal/transport/dial"
)

func TestACancelGoesThroughTheProxyToTheDatabase(t *testing.T) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	t.Setenv(dial.ProxyVariable, "http://"+proxy.Addr().String())
	cfg, err := pgx.ParseConfig("host=db.invalid port=5432")
	if err != nil {
		t.Fatal(err)
	}
	cfg = server{host: "db.invalid", port: 5432}.only(cfg, nil)
	go func() { _, _ = cfg.DialFunc(t.Context(), "tcp", proxy.Addr().String()) }()
	conn, err := proxy.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if line, _ := bufio.NewReader(conn).ReadString('\n'); line != "CONNECT db.invalid:5432 HTTP/1.1\r\n" {
		t.Errorf("the proxy got %q", line)
	}
}
