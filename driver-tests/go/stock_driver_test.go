// Tests of gocql with its default settings. RONDO_HOSTS lists the nodes.
package drivertests

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gocql/gocql"
)

func openSession(t *testing.T) *gocql.Session {
	cluster := gocql.NewCluster(strings.Split(os.Getenv("RONDO_HOSTS"), ",")...)
	cluster.Timeout = time.Minute
	cluster.ConnectTimeout = time.Minute
	session, err := cluster.CreateSession()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(session.Close)
	executeStatement(t, session, "DROP KEYSPACE IF EXISTS go_test")
	executeStatement(t, session, "CREATE KEYSPACE go_test WITH replication = {'class': 'NetworkTopologyStrategy'}")
	return session
}

func executeStatement(t *testing.T, session *gocql.Session, statement string, values ...any) {
	t.Helper()
	if err := session.Query(statement, values...).Exec(); err != nil {
		t.Fatalf("%s: %v", statement, err)
	}
}

func TestSelectAllDecodesCorrectlyWhileColumnsAreAdded(t *testing.T) {
	const readerCount, addedColumnCount = 32, 5
	session := openSession(t)
	executeStatement(t, session, "CREATE TABLE go_test.items (player int, slot int, value int, PRIMARY KEY (player, slot))")
	executeStatement(t, session, "INSERT INTO go_test.items (player, slot, value) VALUES (1, 10, 100)")
	executeStatement(t, session, "INSERT INTO go_test.items (player, slot, value) VALUES (1, 20, 200)")

	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	for index := 0; index < readerCount; index++ {
		readers.Add(1)
		go func() {
			defer readers.Done()
			for !isFinished.Load() {
				rows, err := session.Query("SELECT * FROM go_test.items WHERE player = ?", 1).Iter().SliceMap()
				if err != nil || len(rows) != 2 || rows[0]["value"] != 100 || rows[1]["slot"] != 20 {
					t.Errorf("rows %v, error %v", rows, err)
					return
				}
			}
		}()
	}
	for index := 0; index < addedColumnCount; index++ {
		executeStatement(t, session, fmt.Sprintf("ALTER TABLE go_test.items ADD added%d int", index))
	}
}

// gocql sends the values of a statement that starts with BEGIN only if its last word is "batch".
func TestTransactionGetsItsValuesOnlyIfItEndsWithBatch(t *testing.T) {
	session := openSession(t)
	executeStatement(t, session, "CREATE TABLE go_test.wallets (player int PRIMARY KEY, coins bigint)")
	const transaction = "BEGIN TRANSACTION UPDATE go_test.wallets SET coins = ? WHERE player = ?; COMMIT TRANSACTION"

	err := session.Query(transaction, 5, 1).Exec()
	if err == nil || !strings.Contains(err.Error(), "the request has 0 values") {
		t.Fatalf("expected an error about missing values, got %v", err)
	}
	executeStatement(t, session, transaction+" -- batch", 5, 1)

	var coins int64
	if err := session.Query("SELECT coins FROM go_test.wallets WHERE player = 1").Scan(&coins); err != nil || coins != 5 {
		t.Fatalf("coins %d, error %v", coins, err)
	}
}
