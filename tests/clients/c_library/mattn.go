// Go's database/sql and mattn/go-sqlite3 on the C library, with the protocol of test_failovers.py.
package main

import (
	"bufio"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/mattn/go-sqlite3"
)

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func executeForRowid(transaction *sql.Tx, query string, arguments ...any) int64 {
	result, err := transaction.Exec(query, arguments...)
	checkError(err)
	rowid, err := result.LastInsertId()
	checkError(err)
	return rowid
}

func main() {
	database, err := sql.Open("sqlite3", os.Args[1])
	checkError(err)
	_, err = database.Exec(`CREATE TABLE authors (id INTEGER PRIMARY KEY, name UNIQUE, born DATETIME);
		CREATE TABLE books (author_id REFERENCES authors)`)
	checkError(err)

	transaction, err := database.Begin()
	checkError(err)
	born := time.Date(1970, 2, 3, 4, 5, 6, 0, time.UTC)
	authorID := executeForRowid(transaction, "INSERT INTO authors VALUES (NULL, ?, ?)", "Zoë", born)
	fmt.Println("failover")
	bufio.NewScanner(os.Stdin).Scan()
	executeForRowid(transaction, "INSERT INTO books VALUES (:id)", sql.Named("id", authorID))
	checkError(transaction.Commit())

	var actual time.Time
	checkError(database.QueryRow("SELECT born FROM authors WHERE name = $1", "Zoë").Scan(&actual))
	if !actual.Equal(born) {
		log.Panicf("expected %v, got %v", born, actual)
	}
	var failure sqlite3.Error
	_, err = database.Exec("INSERT INTO authors (name) VALUES ('Zoë')")
	if !errors.As(err, &failure) || failure.ExtendedCode != sqlite3.ErrConstraintUnique {
		log.Panicf("expected a unique violation, got %v", err)
	}
	deadline, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	endlessQuery := "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) FROM n"
	if _, err = database.ExecContext(deadline, endlessQuery); err != context.DeadlineExceeded {
		log.Panicf("expected the deadline to interrupt the query, got %v", err)
	}
	_, err = database.Exec("UPDATE authors SET name = 'done'")
	checkError(err)
}
