//! Gives every parser mutated input whose checksums are valid. A test fails by a panic, an
//! arithmetic overflow or an unbounded allocation. `PAGEFILL_TEST_SEEDS` sets the length of a run.

mod mutation;
#[allow(dead_code)]
#[path = "../storage/support.rs"]
mod support;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use mutation::*;
use pagefill_format::{
    Epoch, LayerEncoder, LayerId, LayerImage, LayerKind, LayerSummary, PageSize, Txid,
    btree::{BtreePage, DatabaseHeader, iter_columns},
    compute_checksum,
    envelope::Envelope,
    frame::{Frame, encode_frame, measure_whole_frames},
    page_index::IndexBlock,
};
use pagefill_storage::{
    CompactionGoal, Compactor, Layer, RestoreTarget, TenantBucket, fork_tenant,
    sweep_deleted_tenant, upload_layer,
};
use pagefill_store::Store;
use support::*;

#[global_allocator]
static ALLOCATOR: BoundedAllocator = BoundedAllocator;

const LAYER_ID: LayerId = LayerId {
    kind: LayerKind::Merge,
    epoch: Epoch::ZERO,
    last_txid: Txid::FIRST,
    nonce: 7,
};

/// Calls `run_case` `case_count` times for each seed, and asserts that it returns both outcomes:
/// otherwise the mutations do not reach past the first check, or do not matter.
async fn run_cases(case_count: u64, mut run_case: impl AsyncFnMut() -> bool) {
    let mut outcome_counts = [0; 2];
    for seed in list_seeds(10) {
        eprintln!("PAGEFILL_TEST_SEED={seed}");
        fastrand::seed(seed);
        for _ in 0..case_count {
            outcome_counts[usize::from(run_case().await)] += 1;
        }
    }
    eprintln!("rejected and accepted: {outcome_counts:?}");
    assert!(!outcome_counts.contains(&0));
}

fn mutate_envelope(envelope: &[u8]) -> Bytes {
    let mut bytes = envelope[..envelope.len() - 4].to_vec();
    mutate_bytes(&mut bytes);
    bytes.extend(compute_checksum(&[&bytes]).to_le_bytes());
    bytes.into()
}

fn mutate_page(page: &[u8]) -> Vec<u8> {
    let mut mutated = page.to_vec();
    mutate_bytes(&mut mutated);
    mutated.resize(page.len(), 0);
    mutated
}

fn create_encoder(stored: &[u32], source: Pages) -> LayerEncoder {
    LayerEncoder::new(
        LAYER_ID,
        Txid::FIRST,
        source.count_pages(),
        PageSize::try_from(512).unwrap(),
        stored.iter().collect(),
        Arc::new(source),
    )
}

/// Reads `pages` through the layer's index.
async fn read_layer(layer: &Layer, pages: &[u32]) -> Option<BTreeMap<u32, Bytes>> {
    let mut actual = BTreeMap::new();
    for range in layer
        .plan_bulk_reads(&pages.iter().collect(), PRIORITY)
        .await
        .ok()?
    {
        actual.extend(
            layer
                .read_frames(range, 100, PRIORITY)
                .await
                .ok()?
                .decode(|_| true)
                .ok()?,
        );
    }
    Some(actual)
}

/// Asserts that a layer of the pages `stored` returns exactly them.
async fn check_round_trip(stored: &[u32], pages: &Pages) -> Arc<Layer> {
    let (bucket, encoder) = (
        TenantBucket::new(&Store::new_in_memory(), &parse_name("app")),
        create_encoder(stored, pages.clone()),
    );
    let image = upload_layer(&bucket, LAYER_ID, || encoder, PRIORITY, &|_, _| {})
        .await
        .unwrap();
    let layer = Layer::new(&bucket, PageSize::try_from(512).unwrap(), image).unwrap();
    let expected: BTreeMap<_, _> = stored
        .iter()
        .map(|number| (*number, pages.0[*number as usize - 1].clone()))
        .collect();
    assert!(read_layer(&layer, stored).await.unwrap() == expected);
    layer
}

#[tokio::test]
async fn frames_are_parsed_or_rejected() {
    let frame = encode_frame(
        LAYER_ID,
        &[1, 2, 3],
        &Pages::generate(512, 100).0[..3].concat(),
    );
    run_cases(3000, async || {
        let mut body = frame[4..].to_vec();
        mutate_bytes(&mut body);
        let bytes = [
            &compute_checksum(&[&LAYER_ID.nonce.to_le_bytes(), &body]).to_le_bytes(),
            &body[..],
        ]
        .concat();
        assert!(measure_whole_frames(&bytes) <= bytes.len());
        Frame::parse_all(LAYER_ID, &bytes).is_ok_and(|frames| {
            let page_data = frames[0].decompress(PageSize::try_from(512).unwrap());
            page_data
                .inspect(|data| assert_eq!(data.len(), 512 * frames[0].iter_page_numbers().count()))
                .is_ok()
        })
    })
    .await;
}

#[tokio::test]
async fn index_blocks_are_parsed_or_rejected() {
    run_cases(3000, async || {
        let mut block: Vec<_> = (0..4u64)
            .flat_map(|index| (index << 28 | 256).to_le_bytes())
            .collect();
        mutate_bytes(&mut block);
        block.extend(
            compute_checksum(&[&LAYER_ID.nonce.to_le_bytes(), &[0; 8], &block]).to_le_bytes(),
        );
        let range = IndexBlock::parse(LAYER_ID, 0, &block)
            .unwrap()
            .get_frame_range(fastrand::u64(..5), 1024);
        range
            .inspect(|range| assert!(range.start < range.end && range.end <= 1024))
            .is_ok()
    })
    .await;
}

#[tokio::test]
async fn btree_pages_are_parsed_or_rejected() {
    let pages = [Pages::generate(512, 1000).0, Pages::generate(65536, 1000).0];
    run_cases(3000, async || {
        let pages = &pages[usize::from(fastrand::u8(..50) == 0)];
        let index = if fastrand::bool() {
            fastrand::usize(..3)
        } else {
            fastrand::usize(..pages.len())
        };
        let page = mutate_page(&pages[index]);
        let usable_size = DatabaseHeader::parse(&page)
            .map_or(page.len() - fastrand::usize(..40), |header| {
                header.usable_size
            });
        BtreePage::parse(index as u32 + 1, &page, usable_size).is_some_and(|page| {
            assert!(page.list_children().len() <= page.cell_count + 1);
            let columns = page
                .iter_cells()
                .flat_map(|cell| iter_columns(cell.local_payload));
            columns.filter_map(|column| column.to_integer()).count() > 0
        })
    })
    .await;
}

/// Layout is only a hint: whatever the trees look like, a layer stores exactly the pages it was given.
#[tokio::test(start_paused = true)]
async fn layer_of_cyclic_and_damaged_trees_holds_every_page() {
    let original = Pages::generate(512, 5000);
    let interior_indexes: Vec<_> = (0..original.0.len())
        .filter(|index| matches!(original.0[*index][0], 2 | 5))
        .collect();
    run_cases(10, async || {
        let mut pages = original.clone();
        let choose_index = || match fastrand::u8(..8) {
            0 => fastrand::usize(..6),
            1..4 => *fastrand::choice(&interior_indexes).unwrap(),
            _ => fastrand::usize(..original.0.len()),
        };
        for _ in 0..1 << fastrand::u8(..10) {
            let (index, page_number) = (choose_index(), (choose_index() as u32 + 1).to_be_bytes());
            let mut page = pages.0[index].to_vec();
            match fastrand::u8(..4) {
                0 => page = mutate_page(&page),
                1 if index > 0 => page = pages.0[choose_index()].to_vec(),
                // The next overflow page, the right child, or the first child.
                _ if index > 0 => {
                    let first_cell_offset =
                        usize::from(u16::from_be_bytes([page[12], page[13]])).min(508);
                    page[fastrand::choice([0, 8, first_cell_offset]).unwrap()..][..4]
                        .copy_from_slice(&page_number);
                }
                _ => {}
            }
            pages.0[index] = page.into();
        }
        let omitted_percent = fastrand::choice([0, 10, 50]).unwrap();
        let stored: Vec<_> = (1..=pages.count_pages())
            .filter(|_| fastrand::u8(..100) >= omitted_percent)
            .collect();
        check_round_trip(&stored, &pages).await.has_subtrees()
    })
    .await;
}

/// The leaf of the second subtree is also an overflow page of the first, which takes it.
#[tokio::test(start_paused = true)]
async fn overflow_pages_of_a_leaf_that_another_subtree_took_are_stored() {
    let mut pages = Pages::generate(512, 5000);
    let parse_page =
        |number: u32| BtreePage::parse(number, &pages.0[number as usize - 1], 512).unwrap();
    let list_chains = |leaf: u32| {
        parse_page(leaf)
            .iter_cells()
            .filter_map(|cell| cell.first_overflow_page)
    };
    let find_leaf = |root: u32| {
        parse_page(root)
            .list_children()
            .into_iter()
            .find(|leaf| list_chains(*leaf).count() > 0)
            .unwrap()
    };
    let roots = parse_page(2).list_children();
    let (first_chain, second_leaf) = (
        list_chains(find_leaf(roots[0])).next().unwrap(),
        find_leaf(roots[1]),
    );
    let mut omitted = parse_page(roots[1]).list_children();
    omitted.retain(|leaf| *leaf != second_leaf);
    omitted.push(roots[1]);
    let chain_page = &mut pages.0[first_chain as usize - 1];
    *chain_page = [&second_leaf.to_be_bytes(), &chain_page[4..]]
        .concat()
        .into();

    let stored: Vec<_> = (1..=pages.count_pages())
        .filter(|number| !omitted.contains(number))
        .collect();
    assert!(check_round_trip(&stored, &pages).await.has_subtrees());
}

#[tokio::test(start_paused = true)]
async fn layer_trailers_are_read_or_rejected() {
    let pages = Pages::generate(512, 5000);
    let bucket = TenantBucket::new(&Store::new_in_memory(), &parse_name("app"));
    let encoder = create_encoder(&Vec::from_iter(1..=pages.count_pages()), pages);
    let original = upload_layer(&bucket, LAYER_ID, || encoder, PRIORITY, &|_, _| {})
        .await
        .unwrap();
    let summary_start =
        (original.descriptor.summary_offset - original.descriptor.trailer_offset) as usize;
    let (frames, summary) = original.trailer.split_at(summary_start);
    run_cases(300, async || {
        let (mut descriptor, mut shifted) = (
            original.descriptor.clone(),
            LayerSummary::decode(summary).unwrap(),
        );
        // Shifting every offset keeps the trailer consistent, and makes the layer enormous.
        let shift = if fastrand::u8(..4) == 0 {
            generate_boundary_value()
        } else {
            0
        };
        for offset in [
            &mut descriptor.trailer_offset,
            &mut descriptor.summary_offset,
            &mut shifted.index_offset,
            &mut shifted.boot_offset,
        ] {
            *offset = offset.wrapping_add(shift);
        }
        let trailer = Bytes::from([frames, &mutate_envelope(&shifted.encode())].concat());
        descriptor.length = descriptor.trailer_offset.wrapping_add(trailer.len() as u64);
        let Ok(layer) = Layer::new(
            &bucket,
            PageSize::try_from(512).unwrap(),
            LayerImage {
                descriptor,
                trailer,
            },
        ) else {
            return false;
        };
        let pages: Vec<_> = layer.pages.iter().step_by(97).collect();
        for extent in (1..100).filter_map(|root| layer.find_subtree(root)) {
            _ = layer
                .read_frames(extent.start..extent.end, 0, PRIORITY)
                .await;
        }
        read_layer(&layer, &pages).await.is_some()
    })
    .await;
}

/// Runs every operation on a backup in which the manifest, boot pack or one log record is mutated.
#[tokio::test(start_paused = true)]
async fn metadata_objects_are_used_or_rejected() {
    let mut owner = Owner::import(
        &Store::new_in_memory(),
        "app",
        Pages::generate(512, 20),
        DAY,
    )
    .await;
    owner.commit_small_writes(2).await;
    owner.fork("pinning", RestoreTarget::Latest).await.unwrap();
    owner.compact(CompactionGoal::Tail).await;
    owner = owner.start_successor().await;
    owner.commit_small_writes(2).await;
    let mut objects = Vec::new();
    for key in list_keys(&owner.store, "").await {
        objects.push((
            key.clone(),
            owner
                .store
                .get(&key, PRIORITY)
                .await
                .unwrap()
                .unwrap()
                .bytes,
        ));
    }
    let names = ["app", "fork"].map(parse_name);
    run_cases(100, async || {
        let (store, pattern) = (
            Store::new_in_memory(),
            fastrand::choice(["manifest", "manifest", "manifest", "boot", "log/", "log/"]).unwrap(),
        );
        let target_key = fastrand::choice(owner.list_keys(pattern).await).unwrap();
        for (key, bytes) in &objects {
            let bytes = if *key == target_key {
                mutate_envelope(bytes)
            } else {
                bytes.clone()
            };
            store.put(key, bytes, PRIORITY).await.unwrap();
        }
        let is_valid = pagefill_storage::verify_tenant(&store, &names[0], &|_, _| {})
            .await
            .is_ok();
        _ = restore_pages(
            &store,
            "app",
            RestoreTarget::Txid(Txid::new(fastrand::u64(..7))),
        )
        .await;
        _ = fork_tenant(
            &store,
            &names[0],
            &names[1],
            RestoreTarget::Txid(Txid::new(fastrand::u64(..7))),
        )
        .await;
        if let Ok(log) = open_log(&store, "app").await {
            let (log, hint) = (Arc::new(log), Arc::new(Pages(Vec::new())));
            _ = log.seal(log.get_position().epoch, generate_seal(), 2).await;
            let compactor = Compactor::new(
                log.clone(),
                log.get_position().epoch,
                std::env::temp_dir(),
                hint,
            );
            for goal in [
                CompactionGoal::DueLayers,
                CompactionGoal::DueTail,
                CompactionGoal::Snapshot,
            ] {
                if let Some(job) = compactor.plan(goal) {
                    _ = job.run().await;
                }
            }
            _ = pagefill_storage::set_retention(&store, DAY * fastrand::u32(..2)).await;
            _ = compactor.find_garbage().await;
            _ = sweep_deleted_tenant(&log.bucket).await;
        }
        is_valid
    })
    .await;
}
