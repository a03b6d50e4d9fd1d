use crate::fixture::*;
use certda_core::testing::*;
use certda_core::*;

#[test]
fn only_the_current_and_the_previous_epoch_need_no_confirmation() {
    let (networks, [header]) = (create_networks(), create_chain(0));
    let is_accepted = |latest: usize, signing: usize| {
        AcceptedCertificate::from_recent(
            &networks[latest],
            certify_header(&networks[signing], header),
        )
        .is_ok()
    };
    assert_eq!(
        [0, 1, 2, 3].map(|epoch| is_accepted(3, epoch)),
        [false, false, true, true]
    );
    assert_eq!(
        [0, 1, 2].map(|latest| is_accepted(latest, 0)),
        [true, true, false]
    );
}

/// `f` is 2.
#[test]
fn each_time_of_an_old_certificate_must_lie_between_those_of_two_correct_validators() {
    let (networks, [header]) = (create_networks(), create_chain(0));
    let create_times =
        |day_count| CertificateTimes::new(&networks[3], NOW + DAY * day_count, Epoch(1));
    let is_confirmed = |day_count, answers: &[Option<CertificateTimes>]| {
        let certificate =
            certify_statement(&networks[0], Subject::State(header), NOW + DAY * day_count);
        let old = AcceptedCertificate::from_recent(&networks[3], certificate).unwrap_err();
        let answers = collect_answers(&networks[3], answers.iter().copied());
        old.confirm_claim(&answers, |times| *times).is_some()
    };
    let [first, second, third] = [1, 2, 3].map(|day_count| Some(create_times(day_count)));
    let list_confirmed =
        |answers: &[_]| Vec::from_iter((0..5).filter(|own| is_confirmed(*own, answers)));
    assert_eq!(list_confirmed(&[second, second, second]), [2]);
    assert!(list_confirmed(&[second, second, None, None, None]).is_empty());
    assert!(list_confirmed(&[first, first, third, third]).is_empty());
    assert_eq!(list_confirmed(&[first, first, third, third, third]), [3]);
    assert_eq!(list_confirmed(&[first, first, second, third, third]), [2]);

    let longer = Some(CertificateTimes {
        retained_until: NOW + DAY * 9,
        ..create_times(2)
    });
    let later = Some(CertificateTimes {
        expires_at: NOW + DAY * 9,
        ..create_times(2)
    });
    assert!(list_confirmed(&[second, second, longer]).is_empty());
    assert!(list_confirmed(&[second, second, later]).is_empty());
}
