// Package kubernetes tests the image and the Helm chart. The API server and its controllers are real. A stand-in for
// the kubelet runs each pod from the image's own files, with its mounts and its user, so the tests need root.
package kubernetes
