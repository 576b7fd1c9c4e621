//! Writes replicas in Litestream's layout. tests/clients/test_litestream.py runs Litestream itself.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use crc_fast::{CrcAlgorithm, Digest};
use rusqlite::Connection;

use crate::fixture::{Fixture, create_database};

const PAGE_BYTES: usize = 4096;

pub struct ReplicaWriter {
    source_path: PathBuf,
    pub directory: PathBuf,
    /// The database and the timestamp at each TXID. TXID 0 is an empty file.
    states: Vec<(Vec<u8>, u64)>,
    /// The WAL offset that files reach. They have no WAL position if it is 0.
    pub wal_end_offset: u64,
    pub wal_salts: u64,
}

impl ReplicaWriter {
    /// Creates the database `source_name` with 300 rows, and its TXID 1 in `replica_name`.
    pub fn new(fixture: &Fixture, source_name: &str, replica_name: &str) -> Self {
        let source_path = fixture.get_path(source_name);
        let setup = "PRAGMA auto_vacuum = FULL; CREATE TABLE _litestream_seq (id, seq)";
        create_database(&source_path, setup, 300);
        let mut writer = Self {
            source_path,
            directory: fixture.get_path(replica_name),
            states: vec![(Vec::new(), 0)],
            wal_end_offset: 0,
            wal_salts: 1,
        };
        writer.commit("PRAGMA journal_mode = WAL");
        writer
    }

    pub fn get_database(&self) -> &[u8] {
        &self.states.last().unwrap().0
    }

    /// Runs `sql`, and makes the database's state the next TXID without writing a file.
    pub fn record_state(&mut self, sql: &str) -> usize {
        let connection = Connection::open(&self.source_path).unwrap();
        connection.execute_batch(sql).unwrap();
        // Closing the only connection checkpoints the WAL.
        drop(connection);
        let database = fs::read(&self.source_path).unwrap();
        let timestamp_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        (self.states).push((database, timestamp_ms));
        // The next TXID, of any lineage, has a later timestamp.
        std::thread::sleep(std::time::Duration::from_millis(2));
        self.states.len() - 1
    }

    /// Gives every TXID the same time in later files.
    pub fn set_timestamps(&mut self, timestamp_ms: u64) {
        (self.states.iter_mut()).for_each(|state| state.1 = timestamp_ms);
    }

    /// Runs `sql`, and leaves its pages out of every later file.
    pub fn lose_commit(&mut self, sql: &str) {
        self.record_state(sql);
        let (database, _) = self.states.pop().unwrap();
        self.states.last_mut().unwrap().0 = database;
    }

    /// Like `record_state`, and writes the file of level 0.
    pub fn commit(&mut self, sql: &str) -> PathBuf {
        let txid = self.record_state(sql);
        self.write_file(0, txid, txid)
    }

    /// Writes pages as LZ4 blocks, the encoding of later versions than the one in tests/clients.
    pub fn write_file(&self, level: u8, min_txid: usize, max_txid: usize) -> PathBuf {
        let (database, timestamp_ms) = &self.states[max_txid];
        let mut bytes = b"LTX1".to_vec();
        for field in [2, PAGE_BYTES, database.len() / PAGE_BYTES] {
            bytes.extend((field as u32).to_be_bytes());
        }
        let (txids, wal_end) = ([min_txid as u64, max_txid as u64], self.wal_end_offset);
        let wal_salts = self.wal_salts * wal_end.min(1);
        for field in txids
            .into_iter()
            .chain([*timestamp_ms, 0, wal_end, 0, wal_salts])
        {
            bytes.extend(field.to_be_bytes());
        }
        bytes.resize(100, 0);
        let mut digest = Digest::new(CrcAlgorithm::Crc64GoIso);
        digest.update(&bytes);
        for (index, page) in database.chunks(PAGE_BYTES).enumerate() {
            let is_unchanged = (self.states[min_txid - 1..max_txid].iter())
                .all(|(earlier, _)| earlier.chunks(PAGE_BYTES).nth(index) == Some(page));
            if !is_unchanged {
                let block = lz4_flex::block::compress(page);
                let [number, length] = [index + 1, block.len()].map(|n| (n as u32).to_be_bytes());
                let page_header = [&number[..], &[0, 1], &length].concat();
                digest.update(&[&page_header, page].concat());
                bytes.extend([page_header, block].concat());
            }
        }
        // The end of the pages, an empty index with its length, and no database checksum.
        let trailer = [&[0; 7][..], &1u64.to_be_bytes(), &[0; 8]].concat();
        digest.update(&trailer);
        bytes.extend(trailer);
        bytes.extend((digest.finalize() | 1 << 63).to_be_bytes());
        let path =
            (self.directory).join(format!("ltx/{level}/{min_txid:016x}-{max_txid:016x}.ltx"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path.with_extension("tmp"), bytes).unwrap();
        fs::rename(path.with_extension("tmp"), &path).unwrap();
        path
    }
}
