//! A baton names its stream by a `RequestId`, so no client may be able to predict one.

use pagefill_format::RequestId;

#[test]
fn request_ids_do_not_follow_from_the_state_of_the_shared_generator() {
    let [first, second] = [1, 1].map(|seed| {
        fastrand::seed(seed);
        RequestId::generate()
    });
    assert_ne!(first, second);
}
