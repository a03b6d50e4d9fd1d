// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { Certificate, ICertdaVerifier, SubjectKind } from "./ICertdaVerifier.sol";

/// @notice Settles the state roots of one app. Anyone may submit a certified state. It becomes
/// final after the challenge period, unless its block or an earlier one that is not yet settled is
/// shown to be an invalid encoding. Validators do not execute blocks, so a final state root is the
/// app's only one at its sequence, and not necessarily a correct one.
contract CertdaSettlement {
    struct SubmittedState {
        bytes32 stateRoot;
        bytes32 blobId;
        /// In seconds since the Unix epoch. Zero if the state has not been submitted.
        uint64 challengeDeadline;
        bool isFinalized;
    }

    uint64 private constant NO_SEQUENCE = type(uint64).max;

    ICertdaVerifier public immutable verifier;
    bytes32 public immutable appId;
    uint32 public immutable challengePeriodSeconds;

    mapping(uint64 sequence => SubmittedState state) public states;
    /// @notice Set by `recordInvalidEncoding`.
    mapping(bytes32 blobId => bool isInvalid) public isInvalidBlob;
    /// @notice One more than the highest finalized sequence. No lower sequence can be challenged.
    uint64 public finalizedEndSequence;
    /// @notice No state from this sequence on is ever finalized. 2^64 - 1 before any challenge.
    uint64 public firstInvalidSequence = NO_SEQUENCE;

    /// @notice The app may have hidden `certificate` from the validators, so auditors relay it.
    event StateSubmitted(
        uint64 indexed sequence,
        bytes32 stateRoot,
        uint64 challengeDeadline,
        bytes certificate
    );
    event StateChallenged(uint64 indexed sequence, bytes32 blobId);
    event StateFinalized(uint64 indexed sequence, bytes32 stateRoot);

    error ZeroChallengePeriod();
    error ChallengePeriodExceedsRetention(uint64 retentionMs);
    error ChallengePeriodExceedsGracePeriod(uint32 gracePeriodSeconds);
    error BlockExpiresTooEarly(uint256 expiryMs);
    error EpochExpiresTooEarly(uint64 expiresAt);
    error WrongSubject(SubjectKind kind);
    error WrongApp(bytes32 appId);
    error WrongBlob(bytes32 expected, bytes32 actual);
    error AlreadySubmitted(uint64 sequence);
    error NotSubmitted(uint64 sequence);
    error AlreadyFinalized(uint64 sequence);
    error NotFinalized(uint64 sequence);
    error ChallengePeriodRunning(uint64 challengeDeadline);
    error ChallengeTooLate(uint64 finalizedEndSequence);
    error ChainHasInvalidEncoding(uint64 firstInvalidSequence);

    constructor(ICertdaVerifier verifier_, bytes32 appId_, uint32 challengePeriodSeconds_) {
        require(challengePeriodSeconds_ > 0, ZeroChallengePeriod());
        uint32 gracePeriodSeconds = verifier_.gracePeriodSeconds();
        require(
            challengePeriodSeconds_ <= gracePeriodSeconds,
            ChallengePeriodExceedsGracePeriod(gracePeriodSeconds)
        );
        (, uint64 retentionMs, ) = verifier_.getEpoch(verifier_.latestEpoch());
        require(
            retentionMs == 0 || 1000 * uint64(challengePeriodSeconds_) < retentionMs,
            ChallengePeriodExceedsRetention(retentionMs)
        );
        verifier = verifier_;
        appId = appId_;
        challengePeriodSeconds = challengePeriodSeconds_;
    }

    /// @notice Starts the challenge period of a state. Sequences may be skipped. Its block must be
    /// stored, and its epoch accepted, until the period ends, since a challenge needs both.
    function submitState(bytes calldata certificate, bytes calldata signatureY) external {
        Certificate memory state = verifyCertificate(SubjectKind.State, certificate, signatureY);
        uint64 sequence = state.sequence;
        require(states[sequence].challengeDeadline == 0, AlreadySubmitted(sequence));
        checkUnchallenged(sequence);
        uint64 challengeDeadline = uint64(block.timestamp) + challengePeriodSeconds;
        checkChallengeable(state, challengeDeadline);
        states[sequence] = SubmittedState({
            stateRoot: state.stateRoot,
            blobId: state.blobId,
            challengeDeadline: challengeDeadline,
            isFinalized: false
        });
        emit StateSubmitted(sequence, state.stateRoot, challengeDeadline, certificate);
    }

    /// @notice Shows that a state's block is an invalid encoding. The state need not have been
    /// submitted, since an app could skip it. Later states build on it, so they are refused too.
    function challengeState(
        bytes calldata stateCertificate,
        bytes calldata stateSignatureY,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY
    ) external {
        Certificate memory state = verifyCertificate(
            SubjectKind.State,
            stateCertificate,
            stateSignatureY
        );
        recordChallenge(state, invalidEncodingCertificate, invalidEncodingSignatureY);
    }

    /// @notice Like `challengeState`, for a block that its app has kept without a state certificate.
    /// @param stateCertificate Of any later state, submitted or not.
    /// @param headers From that state's predecessor back to the invalid block's, as in `verifyAncestors`.
    function challengeAncestor(
        bytes calldata stateCertificate,
        bytes calldata stateSignatureY,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY,
        bytes calldata headers
    ) external {
        Certificate memory state = verifyCertificate(
            SubjectKind.State,
            stateCertificate,
            stateSignatureY
        );
        (state.sequence, state.blobId) = verifier.verifyAncestors(
            state.previousHeaderHash,
            headers
        );
        recordChallenge(state, invalidEncodingCertificate, invalidEncodingSignatureY);
    }

    /// @notice Lets a later challenge name this blob after the certificate's epoch has expired. The
    /// app could otherwise keep an invalid block without a state certificate until then.
    function recordInvalidEncoding(bytes calldata certificate, bytes calldata signatureY) external {
        SubjectKind kind = SubjectKind.InvalidEncoding;
        isInvalidBlob[verifyCertificate(kind, certificate, signatureY).blobId] = true;
    }

    function finalizeState(uint64 sequence) external {
        SubmittedState storage state = getSubmittedState(sequence);
        require(!state.isFinalized, AlreadyFinalized(sequence));
        checkUnchallenged(sequence);
        uint64 challengeDeadline = state.challengeDeadline;
        require(block.timestamp >= challengeDeadline, ChallengePeriodRunning(challengeDeadline));
        state.isFinalized = true;
        if (sequence >= finalizedEndSequence) finalizedEndSequence = sequence + 1;
        emit StateFinalized(sequence, state.stateRoot);
    }

    function getFinalizedStateRoot(uint64 sequence) external view returns (bytes32) {
        require(states[sequence].isFinalized, NotFinalized(sequence));
        return states[sequence].stateRoot;
    }

    /// @notice Shows that the block of a submitted state commits to `data` at `offset`. This also
    /// succeeds for an invalid encoding that nobody has challenged, whose bytes no reader can get.
    function verifyBlockRange(
        uint64 sequence,
        bytes calldata opening
    ) external view returns (uint256 offset, bytes memory data) {
        checkUnchallenged(sequence);
        return verifier.verifyOpening(getSubmittedState(sequence).blobId, opening);
    }

    /// Reads only the sequence and the blob id of `state`.
    function recordChallenge(
        Certificate memory state,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY
    ) private {
        require(state.sequence >= finalizedEndSequence, ChallengeTooLate(finalizedEndSequence));
        checkUnchallenged(state.sequence);
        if (!isInvalidBlob[state.blobId]) {
            bytes32 invalidBlobId = verifyCertificate(
                SubjectKind.InvalidEncoding,
                invalidEncodingCertificate,
                invalidEncodingSignatureY
            ).blobId;
            require(invalidBlobId == state.blobId, WrongBlob(state.blobId, invalidBlobId));
        }
        firstInvalidSequence = state.sequence;
        emit StateChallenged(state.sequence, state.blobId);
    }

    function verifyCertificate(
        SubjectKind kind,
        bytes calldata file,
        bytes calldata signatureY
    ) private view returns (Certificate memory certificate) {
        certificate = verifier.verifyCertificate(file, signatureY);
        require(certificate.kind == kind, WrongSubject(certificate.kind));
        require(certificate.appId == appId, WrongApp(certificate.appId));
    }

    function getSubmittedState(
        uint64 sequence
    ) private view returns (SubmittedState storage state) {
        state = states[sequence];
        require(state.challengeDeadline != 0, NotSubmitted(sequence));
    }

    /// An epoch that ends later lasts for the grace period, which covers the challenge period.
    function checkChallengeable(Certificate memory state, uint256 challengeDeadline) private view {
        (, uint256 retentionMs, uint64 expiresAt) = verifier.getEpoch(state.epoch);
        require(expiresAt >= challengeDeadline, EpochExpiresTooEarly(expiresAt));
        uint256 expiryMs = state.timestampMs + retentionMs;
        require(
            retentionMs == 0 || expiryMs >= 1000 * challengeDeadline,
            BlockExpiresTooEarly(expiryMs)
        );
    }

    function checkUnchallenged(uint64 sequence) private view {
        require(sequence < firstInvalidSequence, ChainHasInvalidEncoding(firstInvalidSequence));
    }
}
