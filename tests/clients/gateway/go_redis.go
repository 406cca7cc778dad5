// Runs go-redis for drivers.py. Usage: go_redis plain|retrying HOST PORT
package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"sync"

	"gopkg.in/redis.v5"
)

func text(reply interface{}, err error) string {
	if err == redis.Nil {
		return "nil"
	} else if err != nil {
		return "-" + strings.Join(strings.Fields(err.Error()), " ")
	}
	return fmt.Sprint(reply)
}

func scan(db *redis.Client, pattern string) (keys []string) {
	walk := db.Scan(0, pattern, 0).Iterator()
	for walk.Next() {
		keys = append(keys, walk.Val())
	}
	if walk.Err() != nil {
		keys = append(keys, text(nil, walk.Err()))
	}
	return keys
}

func addOne(db *redis.Client, key string) (err error) {
	for err = redis.TxFailedErr; err == redis.TxFailedErr; {
		err = db.Watch(func(tx *redis.Tx) error {
			old, err := tx.Get(key).Int64()
			if err == nil || err == redis.Nil {
				_, err = tx.Pipelined(func(pipe *redis.Pipeline) error { return pipe.Set(key, old+1, 0).Err() })
			}
			return err
		}, key)
	}
	return err
}

func run(db *redis.Client, mode string, lines []string) (replies []string) {
	if mode == "watch" {
		for _, key := range lines {
			replies = append(replies, text("OK", addOne(db, key)))
		}
		return replies
	}
	if mode == "scan" {
		return scan(db, lines[0])
	}
	batch := db.Pipeline()
	if mode == "multi" {
		batch = db.TxPipeline()
	}
	var commands []*redis.Cmd
	var calls sync.WaitGroup
	for _, line := range lines {
		var words []interface{}
		for _, word := range strings.Fields(line) {
			words = append(words, word)
		}
		command := redis.NewCmd(words...)
		commands = append(commands, command)
		if mode == "each" {
			calls.Add(1)
			go func() { db.Process(command); calls.Done() }()
		} else {
			batch.Process(command)
		}
	}
	_, failure := batch.Exec()
	calls.Wait()
	for _, command := range commands {
		reply, err := command.Result()
		if reply == nil && err == nil { // The error of EXEC is not given to its commands.
			err = failure
		}
		replies = append(replies, text(reply, err))
	}
	return replies
}

func main() {
	options := redis.Options{Addr: os.Args[2] + ":" + os.Args[3]}
	if os.Args[1] == "retrying" {
		options.MaxRetries = 3 // The default of later versions. It sends a write again after 3 s without a reply.
	}
	db := redis.NewClient(&options)
	input := bufio.NewScanner(os.Stdin)
	input.Buffer(nil, 1<<26)
	for input.Scan() {
		fields := strings.Split(input.Text(), "\t")
		fmt.Println(strings.Join(run(db, fields[0], fields[1:]), "\t"))
	}
}
