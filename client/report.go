package client

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Report says what is wrong with the program behind a service, for `ferry doctor` to show. It takes up to 2,048 bytes,
// with a line for each trouble, and stands until the service's next report. An empty one says that all is well.
func (c *Client) Report(ctx context.Context, name, troubles string) error {
	_, err := ask(ctx, c, &ferryv1.ReportRequest{Service: name, Troubles: troubles}, service.Report)
	return err
}
