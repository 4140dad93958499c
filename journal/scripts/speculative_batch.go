// Each goroutine takes its own lock by a speculative batch, and releases it. Arguments: ADDRESS.
package main

import (
	"fmt"
	"github.com/gocql/gocql"
	"math/rand"
	"os"
	"sync"
	"time"
)

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Timeout, cluster.ConnectTimeout = 10*time.Second, 10*time.Second
	session, err := cluster.CreateSession()
	if err != nil {
		panic(err)
	}
	rand.Seed(time.Now().UnixNano())
	policy := &gocql.SimpleSpeculativeExecution{NumAttempts: 1, TimeoutDelay: 10 * time.Millisecond}
	useLock := func(key int64) string {
		batch := session.NewBatch(gocql.LoggedBatch).SpeculativeExecutionPolicy(policy)
		batch.Entries = []gocql.BatchEntry{{Stmt: "UPDATE g.t SET v = 1 WHERE k = ? IF v != 1", Args: []interface{}{key}, Idempotent: true}}
		isApplied, _, err := session.MapExecuteBatchCAS(batch, map[string]interface{}{})
		if err != nil {
			return "error"
		}
		if !isApplied {
			return "WRONG"
		}
		if session.Query("UPDATE g.t SET v = 0 WHERE k = ?", key).Exec() != nil {
			return "error"
		}
		time.Sleep(400 * time.Millisecond)
		var value int
		if session.Query("SELECT v FROM g.t WHERE k = ?", key).Scan(&value) != nil {
			return "error"
		}
		if value != 0 {
			return "RELEASE UNDONE"
		}
		return "correct"
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	counts, deadline := map[string]int{}, time.Now().Add(15*time.Second)
	for index := 0; index < 100; index++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for time.Now().Before(deadline) {
				outcome := useLock(rand.Int63())
				mutex.Lock()
				counts[outcome]++
				mutex.Unlock()
			}
		}()
	}
	group.Wait()
	fmt.Println("gocql batch", counts)
}
