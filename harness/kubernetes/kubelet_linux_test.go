package kubernetes_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

type container struct {
	Args           []string
	Env            []struct{ Name, Value string }
	ReadinessProbe *struct{ HTTPGet struct{ Path string } }
	VolumeMounts   []struct {
		Name, MountPath, SubPath string
		ReadOnly                 bool
	}
}

type volume struct {
	Name      string
	ConfigMap *struct{ Name string }
	Secret    *struct {
		SecretName  string
		DefaultMode os.FileMode
	}
	PersistentVolumeClaim *struct{ ClaimName string }
}

type pod struct {
	Metadata struct {
		Name, UID string
		Labels    map[string]string
	}
	Spec struct {
		SecurityContext            struct{ RunAsUser, FSGroup int }
		InitContainers, Containers []container
		Volumes                    []volume
	}
}

// An image has the directory of its files, and the environment and program that it names.
type image struct {
	root  string
	entry []string
}

// kubelet runs every pod that the API server has. A pod's address is that of its host in the network file.
type kubelet struct {
	*cluster
	image, signerImage image
	addressOf          map[string]string
	// metricsOf has each process's address for those, since the pods of one host share the other.
	metricsOf map[string]string

	mu      sync.Mutex
	running map[string]*started
	// fewestNodes is the least number of nodes that were ready at once, since it was last set.
	fewestNodes int
}

type started struct {
	pod
	cmd *exec.Cmd
	// signer is nil unless the pod has that container.
	signer  *exec.Cmd
	ended   chan struct{}
	metrics string
	ready   bool
}

func (k *kubelet) start() {
	var working sync.WaitGroup
	working.Go(func() {
		for ; k.Context().Err() == nil; time.Sleep(300 * time.Millisecond) {
			if err := k.sync(); err != nil && k.Context().Err() == nil {
				k.Error(err)
				return
			}
		}
	})
	k.Cleanup(func() {
		working.Wait()
		for _, s := range k.running {
			<-s.ended
			if log, _ := os.ReadFile(filepath.Join(k.dir, s.Metadata.Name+".log")); k.Failed() {
				k.Logf("%s:\n%s", s.Metadata.Name, log[max(0, len(log)-2500):])
			}
		}
	})
}

func (k *kubelet) sync() (err error) {
	var pods struct{ Items []pod }
	if err := k.get("pods", &pods); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	nodes := 0
	for uid, s := range k.running {
		if !slices.ContainsFunc(pods.Items, func(p pod) bool { return p.Metadata.UID == uid }) {
			_ = s.cmd.Process.Kill() // As when its machine is lost.
			<-s.ended
			delete(k.running, uid)
		} else if err = errors.Join(err, k.probe(s)); s.ready && s.Spec.Containers[0].Args[0] == "ledger" {
			nodes++
		}
	}
	k.fewestNodes = min(k.fewestNodes, nodes)
	for _, p := range pods.Items {
		if k.running[p.Metadata.UID] == nil && err == nil {
			err = k.launch(p)
		}
	}
	return err
}

func (k *kubelet) probe(s *started) error {
	select {
	case <-s.ended:
		return fmt.Errorf("%s has ended: %v", s.Metadata.Name, s.cmd.ProcessState)
	default:
	}
	if s.ready {
		return nil
	}
	if probe := s.Spec.Containers[0].ReadinessProbe; probe != nil {
		ctx, cancel := context.WithTimeout(k.Context(), 2*time.Second)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.metrics+probe.HTTPGet.Path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			return nil //nolint:nilerr // It is only not ready.
		}
	}
	number := slices.Index(slices.Sorted(maps.Keys(k.addressOf)), s.Spec.Containers[0].Args[1])
	_, err := k.try("", fmt.Sprintf(`kubectl patch pod %s --subresource status -p {"status":{"phase":"Running",`+
		`"podIP":"192.0.2.%d","conditions":[{"type":"Ready","status":"True"}]}}`, s.Metadata.Name, 10+number))
	s.ready = err == nil
	return nil // The pod may just have been deleted.
}

func (k *kubelet) launch(p pod) error {
	s := &started{pod: p, ended: make(chan struct{})}
	name := p.Spec.Containers[0].Args[1]
	s.metrics = k.metricsOf[name]
	if err := k.project(p); err != nil {
		return err
	}
	if said, err := k.container(s, k.image, p.Spec.InitContainers[0]).CombinedOutput(); err != nil {
		return fmt.Errorf("the first container of %s: %w\n%s", name, err, said)
	}
	log, err := os.OpenFile(filepath.Join(k.dir, p.Metadata.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if len(p.Spec.Containers) > 1 {
		s.signer = k.container(s, k.signerImage, p.Spec.Containers[1])
		s.signer.Stderr = log
		if err := s.signer.Start(); err != nil {
			return err
		}
	}
	s.cmd = k.container(s, k.image, p.Spec.Containers[0])
	s.cmd.Stderr = log
	if err := s.cmd.Start(); err != nil {
		return err
	}
	k.running[p.Metadata.UID] = s
	go func() {
		defer close(s.ended)
		if _ = s.cmd.Wait(); s.signer != nil {
			_, _ = s.signer.Process.Kill(), s.signer.Wait()
		}
	}()
	return nil
}

func (k *kubelet) dirOf(p pod, v volume) string {
	if v.PersistentVolumeClaim != nil {
		return filepath.Join(k.dir, "claims", v.PersistentVolumeClaim.ClaimName)
	}
	return filepath.Join(k.dir, "pods", p.Metadata.UID, v.Name)
}

// project writes the files of a pod's Secrets and ConfigMap, each behind a link as a kubelet does. It may be repeated.
func (k *kubelet) project(p pod) error {
	for _, v := range p.Spec.Volumes {
		var object struct{ Data, BinaryData map[string][]byte }
		dir, mode := k.dirOf(p, v), os.FileMode(0o644)
		err := os.MkdirAll(dir, 0o755)
		if v.Secret != nil {
			err, mode = errors.Join(err, k.get("secret/"+v.Secret.SecretName, &object)), v.Secret.DefaultMode
		} else if v.ConfigMap != nil {
			err = errors.Join(err, k.get("configmap/"+v.ConfigMap.Name, &object))
			object.Data = object.BinaryData
		}
		for name, content := range object.Data {
			path := filepath.Join(dir, "..data", name)
			if _, missing := os.Stat(path); missing != nil {
				err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, mode),
					os.Chown(path, 0, p.Spec.SecurityContext.FSGroup),
					os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *kubelet) projectAll() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.running {
		k.Must(k.project(s.pod))
	}
}

// container has a mount namespace of its own, a read-only root, and a new /dev/shm.
func (k *kubelet) container(s *started, of image, c container) *exec.Cmd {
	root, user := filepath.Join(k.dir, "pods", s.Metadata.UID, "root"), s.Spec.SecurityContext
	script := fmt.Sprintf("set -e; mkdir -p %s; cd %[1]s; mount -t tmpfs -o mode=755 root .; cd %[1]s\n"+
		"cp -as %[2]s/. .\n"+
		"for file in $(find . -type l); do rm $file; touch $file; mount --bind -o ro %[2]s/$file $file; done\n"+
		"mkdir -p proc dev/shm; mount -t proc proc proc; mount -t tmpfs shm dev/shm\n", root, of.root)
	var readOnly string
	for _, m := range c.VolumeMounts {
		v := s.Spec.Volumes[slices.IndexFunc(s.Spec.Volumes, func(v volume) bool { return v.Name == m.Name })]
		from := filepath.Join(k.dirOf(s.pod, v), m.SubPath)
		script += fmt.Sprintf("mkdir -p %s .%s; mount --bind %[1]s .%[2]s\n", from, m.MountPath)
		if m.ReadOnly {
			readOnly += fmt.Sprintf("mount -o remount,bind,ro .%s\n", m.MountPath)
		} else { // This is what fsGroup does at its worst, which is at every mount.
			script += fmt.Sprintf("chgrp -R %d %s; chmod -R ug+rwX %[2]s; find %[2]s -type d -exec chmod g+s {} +\n",
				user.FSGroup, from)
		}
	}
	script += readOnly + fmt.Sprintf(`mount -o remount,ro .; chroot=$(command -v chroot); program=%s
		exec env -i $ENVIRONMENT $chroot --userspec %d:%d . $program "$@"`,
		of.entry[len(of.entry)-1], user.RunAsUser, user.FSGroup)
	args, host := []string{"-c", script, "sh"}, k.addressOf[s.Spec.Containers[0].Args[1]]
	for _, arg := range c.Args {
		arg = strings.Replace(arg, "--metrics=:9400", "--metrics="+s.metrics, 1)
		args = append(args, strings.Replace(arg, "listen=:", "listen="+host+":", 1))
	}
	environment := slices.Clone(of.entry[:len(of.entry)-1])
	for _, variable := range c.Env {
		environment = append(environment, variable.Name+"="+variable.Value)
	}
	cmd := exec.CommandContext(k.Context(), "sh", args...)
	cmd.Env = append(os.Environ(), "ENVIRONMENT="+strings.Join(environment, " "))
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	return cmd
}
