package testbed

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Stage is a part of a node's work that the node or the kernel times.
type Stage int

// All but the last are a block's.
const (
	Deciding Stage = iota
	Executing
	Copying
	Publishing
	// Queueing is a thread's wait for a core, at each of its turns.
	Queueing
)

// stageMetrics has the histogram of each stage that the node times itself.
var stageMetrics = [...]string{
	Deciding: "ferry_comet_decide_seconds", Executing: "ferry_comet_execute_seconds",
	Copying: "ferry_offsite_copy_seconds", Publishing: "ferry_comet_publish_seconds",
}

// Timed is how often something happened, and how long that took in all.
type Timed struct{ Count, Seconds float64 }

// Stages is a node's account of each Stage.
type Stages [Queueing + 1]Timed

func (s Stages) plus(other Stages) Stages {
	for i, timed := range other {
		s[i] = Timed{s[i].Count + timed.Count, s[i].Seconds + timed.Seconds}
	}
	return s
}

// timeStages leaves a node's account as it was if the node does not answer.
func (m *member) timeStages(telemetry string) {
	m.mu.Lock()
	asked := m.process
	m.mu.Unlock()
	if m.admin == nil || asked == nil || telemetry == "" {
		return
	}
	client := http.Client{Timeout: samplePatience}
	response, err := client.Get("http://" + telemetry + "/metrics") //nolint:noctx // The client has a timeout.
	if err != nil {
		return
	}
	defer response.Body.Close()
	stages, err := parseStages(response.Body)
	threads, _ := procfs.AllThreads(asked.Pid)
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		stages[Queueing].Count += float64(stat.RunTimeslices)
		stages[Queueing].Seconds += float64(stat.WaitingNanoseconds) / 1e9
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && response.StatusCode == http.StatusOK && m.process == asked {
		m.present.stages = stages
	}
}

func parseStages(metrics io.Reader) (stages Stages, err error) {
	figures := map[string]*float64{}
	for stage, name := range stageMetrics {
		figures[name+"_count"], figures[name+"_sum"] = &stages[stage].Count, &stages[stage].Seconds
	}
	lines := bufio.NewScanner(metrics)
	for lines.Scan() {
		line := lines.Text()
		if figure := figures[line[:max(0, strings.IndexAny(line, "{ "))]]; figure != nil {
			if *figure, err = strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); err != nil {
				return stages, err
			}
		}
	}
	return stages, lines.Err()
}

// Stages returns the account of each of this machine's nodes by name, as of the last AskNodes. What a node did between
// that and a kill is left out.
func (t *Testbed) Stages() map[string]Stages {
	all := map[string]Stages{}
	for name, m := range t.members {
		if m.admin != nil {
			m.mu.Lock()
			all[name] = m.past.stages.plus(m.present.stages)
			m.mu.Unlock()
		}
	}
	return all
}
