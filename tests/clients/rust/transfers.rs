//! The program of test_transfers.py on `pagefill-client`.

use std::{env, io};

use pagefill_client::{Client, Config, Connection, Result, TransactionMode, params};

fn report_progress(line: &str) {
    println!("{line}");
    (io::stdin().read_line(&mut String::new())).expect("the test writes a line");
}

async fn run_transfer(connection: &mut Connection, numbers: [i64; 4]) -> Result<String> {
    let [id, source, target, amount] = numbers;
    let add_amount = "UPDATE account SET balance = balance + ? WHERE id = ?";
    let mut transaction = connection.transaction(TransactionMode::Deferred).await?;
    let sql = "SELECT balance FROM account WHERE id = ?";
    let balance: i64 = transaction.execute(sql, params![source]).await?.rows[0].get(0)?;
    let sql = "INSERT INTO transfer (transfer_id) VALUES (?)";
    let inserted = transaction.execute(sql, params![id]).await?;
    let sequence = inserted.last_insert_rowid.expect("a row was inserted");
    let sql = "UPDATE account SET balance = ? WHERE id = ?";
    (transaction.execute(sql, params![balance - amount, source])).await?;
    report_progress(&format!("debited {balance} {sequence}"));

    transaction.execute("SAVEPOINT discarded", ()).await?;
    transaction.execute(add_amount, params![1, target]).await?;
    transaction.execute("ROLLBACK TO discarded", ()).await?;
    let credited = (transaction.execute(add_amount, params![amount, target])).await?;
    report_progress(&format!("credited {}", credited.affected_row_count));
    transaction.commit().await?;
    Ok("committed".into())
}

async fn read_value(connection: &mut Connection, sql: &str) -> Result<String> {
    let value: String = connection.execute(sql, ()).await?.rows[0].get(0)?;
    Ok(format!("value {value}"))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let config = Config::new(&env::var("DATABASE_URL")?)?.with_token(&env::var("AUTH_TOKEN")?)?;
    let mut connection = Client::new().connect(&config);
    let mut line = String::new();
    while io::stdin().read_line(&mut line)? > 0 {
        let result = match line.split_once(' ') {
            Some(("read", sql)) => read_value(&mut connection, sql).await,
            Some(("transfer", arguments)) => {
                let numbers = arguments.split_whitespace().map(str::parse);
                let numbers: Vec<i64> = numbers.collect::<Result<_, _>>()?;
                run_transfer(&mut connection, numbers[..].try_into()?).await
            }
            _ => anyhow::bail!("unknown command {line:?}"),
        };
        match result {
            Ok(reply) => println!("{reply}"),
            Err(error) => println!("error {}", error.code()),
        }
        line.clear();
    }
    Ok(())
}
