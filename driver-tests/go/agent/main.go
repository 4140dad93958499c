// Command agent is gocql's agent. resends/agent.py describes its arguments and input.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/gocql/gocql"
	rondo "rondo.io/plugin"
)

type agent struct {
	texts       map[string]string
	speculation gocql.SpeculativeExecutionPolicy
	session     *gocql.Session
	// pluginSession wraps session, or is nil.
	pluginSession *rondo.Session
}

func main() {
	options := map[string]bool{}
	for _, option := range strings.Split(os.Args[3], ",") {
		options[option] = true
	}
	agent := agent{texts: readStatements(os.Args[4]), speculation: selectSpeculation(options)}
	if err := agent.openSession(os.Args[1], os.Args[2], options); err != nil {
		log.Fatal(err)
	}
	runCommand := agent.runStatements
	if options["outcomes"] {
		agent.pluginSession.ResendTimeout = 300 * time.Millisecond
		runCommand = createOutcomeCommands(agent.pluginSession, agent.speculation).runCommand
	}
	fmt.Println("@ready ok")
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		go executeLine(runCommand, input.Text())
	}
}

func readStatements(path string) map[string]string {
	content, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	texts := map[string]string{}
	for _, line := range strings.Split(string(content), "\n") {
		kind, text, _ := strings.Cut(line, " ")
		texts[kind] = text
	}
	return texts
}

func selectSpeculation(options map[string]bool) gocql.SpeculativeExecutionPolicy {
	switch {
	case options["spec"]:
		return &gocql.SimpleSpeculativeExecution{NumAttempts: 1, TimeoutDelay: 200 * time.Millisecond}
	case options["quickspec"]:
		return &gocql.SimpleSpeculativeExecution{NumAttempts: 1, TimeoutDelay: 10 * time.Millisecond}
	default:
		return gocql.NonSpeculativeExecution{}
	}
}

func (agent *agent) openSession(host, port string, options map[string]bool) (err error) {
	cluster := gocql.NewCluster(host)
	if cluster.Port, err = strconv.Atoi(port); err != nil {
		return err
	}
	cluster.ProtoVersion, cluster.Timeout, cluster.ConnectTimeout = 4, 5*time.Second, 5*time.Second
	if options["stockretry"] {
		cluster.RetryPolicy = &gocql.SimpleRetryPolicy{NumRetries: 3}
	}
	if options["version"] {
		cluster.CQLVersion = "3.4.4"
	}
	if !options["plugin"] {
		agent.session, err = cluster.CreateSession()
	} else if agent.pluginSession, err = rondo.CreateSession(cluster); err == nil {
		agent.session = agent.pluginSession.Session
	}
	return err
}

func executeLine(runCommand func(string) (string, error), line string) {
	tag, command, _ := strings.Cut(line, " ")
	outcome, err := runCommand(command)
	if err != nil {
		outcome = strings.TrimPrefix(fmt.Sprintf("%T", err), "*gocql.RequestErr")
	}
	fmt.Printf("@%s %s\n", tag, outcome)
}

func (agent *agent) runStatements(line string) (string, error) {
	var kind string
	var isIdempotent bool
	var firstKey, value, count int
	_, err := fmt.Sscan(line, &kind, &isIdempotent, &firstKey, &value, &count)
	isApplied := false
	for key := firstKey; key < firstKey+count && err == nil; key++ {
		isApplied, err = agent.executeStatement(kind, isIdempotent, key, value)
	}
	if !isApplied {
		return "not-applied", err
	}
	return "ok", err
}

func (agent *agent) executeStatement(kind string, isIdempotent bool, key, value int) (isApplied bool, err error) {
	values := []any{value, key}
	switch kind {
	case "batch":
		return true, agent.executeBatch(gocql.BatchEntry{Stmt: agent.texts["plain"], Args: values, Idempotent: isIdempotent})
	case "release", "read":
		values = []any{key}
	case "map":
		entries := map[int]int{}
		for index := 0; index < 40; index++ {
			entries[index] = index
		}
		values = []any{entries, value, key}
	}
	var query interface {
		Exec() error
		MapScanCAS(map[string]any) (bool, error)
	}
	if text := agent.texts[kind]; agent.pluginSession == nil {
		query = agent.session.Query(text, values...).Idempotent(isIdempotent).SetSpeculativeExecutionPolicy(agent.speculation)
	} else {
		query = agent.pluginSession.Query(text, values...).Idempotent(isIdempotent).SetSpeculativeExecutionPolicy(agent.speculation)
	}
	if kind == "cas" || kind == "release" {
		return query.MapScanCAS(map[string]any{})
	}
	return true, query.Exec()
}

func (agent *agent) executeBatch(entry gocql.BatchEntry) error {
	batch := agent.session.NewBatch(gocql.LoggedBatch).SpeculativeExecutionPolicy(agent.speculation)
	batch.Entries = []gocql.BatchEntry{entry}
	if agent.pluginSession == nil {
		return agent.session.ExecuteBatch(batch)
	}
	return agent.pluginSession.ExecuteBatch(batch)
}
