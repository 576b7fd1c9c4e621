//! Runs the variable `SCRIPT` with `execute_batch`, and prints whether that succeeded.
//! With the argument `execute`, it uses that method instead.

use std::env;

use libsql::Builder;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let builder = Builder::new_remote(env::var("DATABASE_URL")?, String::new());
    let connection = builder.build().await?.connect()?;
    let script = env::var("SCRIPT")?;
    let is_success = match env::args().nth(1).as_deref() {
        Some("execute") => connection.execute(&script, ()).await.is_ok(),
        _ => connection.execute_batch(&script).await.is_ok(),
    };
    println!("{is_success}");
    Ok(())
}
