//! The limit is process-wide, so these checks are one test in a binary of its own.

use std::io::ErrorKind::{self, QuotaExceeded, ResourceBusy};

use bytesize::ByteSize;
use pagefill_scratch::{
    DataDiskSpace, TemporarySpace, run_upload_check, set_temporary_file_tenant,
    set_temporary_size_limit,
};

fn reserve_transfer(tenant: &str, length: u64) -> Result<TemporarySpace, ErrorKind> {
    let mut space = TemporarySpace::for_transfer(tenant.into());
    space.extend_to(length).map_err(|error| error.kind())?;
    Ok(space)
}

fn check_transfers() {
    assert_eq!(reserve_transfer("a", 401).err(), Some(QuotaExceeded));
    let largest = reserve_transfer("a", 400).unwrap();
    assert_eq!(reserve_transfer("a", 1).err(), Some(ResourceBusy));
    drop(largest);

    let uploads = Vec::from_iter((0..16).map(|index| reserve_transfer(&index.to_string(), 100)));
    assert!(uploads[..7].iter().all(Result::is_ok));
    assert!(
        uploads[7..]
            .iter()
            .all(|upload| matches!(upload, Err(ResourceBusy)))
    );
    assert!(reserve_transfer("small", 50).is_ok());
    assert!(TemporarySpace::new("sort".into()).extend_to(400).is_ok());
}

fn check_files_of_upload_checks() {
    let _upload = reserve_transfer("a", 300).unwrap();
    let create_files = |lengths: &[u64]| {
        let create_file = |length: &u64| {
            let mut space = TemporarySpace::default();
            space.extend_to(*length).map(|()| space)
        };
        let check = || Result::<Vec<_>, _>::from_iter(lengths.iter().map(create_file)).is_ok();
        run_upload_check(300, check).map_err(|error| error.kind())
    };
    assert_eq!(create_files(&[400, 100]), Ok(true));
    assert_eq!(create_files(&[400, 101]), Ok(false));
    let _other_upload = reserve_transfer("b", 300).unwrap();
    assert_eq!(create_files(&[200]), Ok(true));
    assert_eq!(create_files(&[100, 101]), Err(ResourceBusy));
    assert_eq!(create_files(&[401]), Ok(false));
}

fn check_data_disk_files() {
    set_temporary_file_tenant("large".into());
    let mut files = [(); 4].map(|()| DataDiskSpace::new(10_000));
    assert!(files[0].extend_to(9000).is_ok());
    assert!(files[1].extend_to(1401).is_err());
    assert!(files[1].extend_to(1400).is_ok());
    assert!(files[2].extend_to(400).is_ok());
    assert!(files[3].extend_to(1).is_err());
    set_temporary_file_tenant("other".into());
    assert!(DataDiskSpace::new(10_000).extend_to(10_400).is_ok());
    drop(files);
    set_temporary_file_tenant("large".into());
    assert!(DataDiskSpace::new(10_000).extend_to(10_400).is_ok());
}

#[test]
fn transfers_and_files_on_the_data_disk_have_shares() {
    set_temporary_size_limit(ByteSize(1600));
    check_transfers();
    check_files_of_upload_checks();
    check_data_disk_files();
}
